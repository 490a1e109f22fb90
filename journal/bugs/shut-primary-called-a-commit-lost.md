# A shut primary called a live commit lost

An independent tester (a model) found it. On a replaced primary with no relay, `at_least` with the new primary's ticket gave `outcome_unknown`.

**Cause.** The history took any host that confirms alone to have the last word.

**Fix.** While a primary is shut, whatever it lacks is pending.

**Cost.** Asking a shut primary about a commit that was really lost waits for the roll call.

**Test.** `Promotion.APrimaryThatItHasReplacedCallsNoneOfItsSuccessorsCommitsLost`.

## After it has stepped down

The fixer (a model) found a twin by reading. A host that has parted has other commits at its successor's numbers, so it denied that one's points. A lagging standby now denies a point only after a round, and otherwise gives `busy`.
The test is `Promotion.AHostThatHasPartedCallsNoneOfItsSuccessorsCommitsLost`. It failed with the round left out.
