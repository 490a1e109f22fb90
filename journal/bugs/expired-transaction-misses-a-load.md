# An expired transaction missed a conflict with a load

A model found this as a tester of 0.6.0.

Validation trusted the index, which does not show placed pages. `unchanged_since` and `are_unchanged` now test `forgotten_at` too. That is one more load from shared memory, and was not timed. Test: `ForgottenLog.ARootThatWasPlaced…`.

The tests were seen to fail without the fix.
