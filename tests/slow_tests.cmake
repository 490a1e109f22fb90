# CTest reads this after it has discovered the tests.
# The kernel walks all of a file's locks for each new one, so this takes 20 s at best and minutes on a busy machine.
# Each of its 32 steps has a time limit of its own.
set_tests_properties(api.Limits.FourThousandHandlesAreOpenAtOnceAndEachCommits PROPERTIES TIMEOUT 2000)
