# A point in `update_many` left out commits that its body saw

Two testers, which are models, read this in the code. `point()` and `position()` gave the batch's start, though the body also saw the earlier members. A feed that began there would repeat them.

Such a member now runs again by itself, which costs one more run of its body. Test: `FinalAnswers.APointOrPositionInUpdateMany…`, which fails without the fix.
