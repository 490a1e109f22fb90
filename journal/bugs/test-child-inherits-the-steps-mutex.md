# A test's child could hang on the fixture's own mutex

**Found by** a full run under ThreadSanitizer on a busy machine: `Large.NewcomersLeaveTheLastPlaceToOneThatHasDrainedTwice` said "the child never reached txn.published" after a minute.
A model repeated it with three runs to a core, and it failed in 6 of 204.

**Cause.** The engine was not at fault. Each hung child that could be traced was in `Api::at_step`, before any call of Wharf's, waiting for the mutex under which the fixture counts steps.
The engine's background threads reach some of those steps too, such as `read.mid_copy`, and so can hold the mutex at a fork. Any test of that fixture that forks could hang, in any build.

**Fix.** A fork takes that mutex first. No test's steps, limits or checks changed.

**Test.** `ForkInATest.AChildCanCountStepsWhateverOtherThreadsWereReaching`, whose child hangs without the fix.
