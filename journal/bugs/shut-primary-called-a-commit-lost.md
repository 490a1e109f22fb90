# A shut primary called a live commit lost

An independent tester (a model) found it. On a replaced primary with no relay, `at_least` with the new primary's ticket gave `outcome_unknown`.

**Cause.** The history took any host that confirms alone to have the last word.

**Fix.** While a primary is shut, whatever it lacks is pending.

**Cost.** Asking a shut primary about a commit that was really lost waits for the roll call.

**Test.** `Promotion.APrimaryThatItHasReplacedCallsNoneOfItsSuccessorsCommitsLost`.
