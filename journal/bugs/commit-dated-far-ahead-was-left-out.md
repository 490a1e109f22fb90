# A restore left out a commit that was dated far ahead

**Found by** a tester, which is a model, before release 0.7.2.

**How it showed.** One commit was made with the clock 30 days ahead. A restore to a time between the correction and the next commit lacked it. 0.7.1 does the same.

**Cause.** Its parent alone answered for those times.

**Fix.** A restore refuses a time if a later commit or a head's reach in the same history is dated within the span, over a day before the child that ends it.

**Test.** `ClockThatIsBehind.LetsNoParentAnswerAloneIfItsChildMayBeDatedFarTooLate`, seen to fail without the fix.

**Cost.** The sound times between the parent and the misdated commit are refused too.

**Later.** Smaller errors are refused as [any step back is](time-after-a-step-back-gave-the-first-reading.md).
