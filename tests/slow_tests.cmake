# CTest reads this after it has discovered the tests.
# The kernel walks all of a file's locks for each new one, so this takes 20 s at best and minutes on a busy machine.
# Each of its 32 steps has a time limit of its own.
set_tests_properties(api.Limits.FourThousandHandlesAreOpenAtOnceAndEachCommits PROPERTIES TIMEOUT 2000)

# These take a minute or two under the sanitizers. A fresh build knows no times, and would start them late.
set_tests_properties(
  api.Limits.FourThousandHandlesAreOpenAtOnceAndEachCommits
  api.Seeds/AgainstAMap.EveryCallAndEveryCommitAgrees/4
  operations.Checkpoints.SessionsThatCommitOnceAndDieDoNotAddUp
  operations.Mixtures.AnyBlendOfSectorsGivesACommittedStateOrAnError
  operations.Mixtures.SalvageUnderAClosedMarkFromAnotherMomentGivesACommittedStateOrSaysSo
  operations.NoRoom.AFileSizeLimitIsAnErrorAndNoSignal
  operations.NoRoom.AFullDiskIsAnErrorReadsGoOnAndWritesResume
  store.Mixtures.OfTwoClosedFilesDoSoWithTheNewerInFront
  store.Mixtures.OfTwoClosedFilesGiveACommittedStateOrAnError
  store.Mixtures.OfTwoLiveFilesDoSoWithTheNewerInFront
  store.Mixtures.OfTwoLiveFilesGiveACommittedStateOrAnError
  PROPERTIES COST 90)
