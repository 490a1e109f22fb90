# A standby's SQL commit outlasts its busy timeout behind a neighbour's large update

**Open. Found by** a tester, which is a model. Behind two exclusive transactions on the primary and a neighbour's update of 200 KB, a busy timeout of 1 s lasted 10.6 s, in 4 of 8 trials.

**Cause,** by reading. In `Applier::Parts::try_commit`, a request of over 64 KB that has seen the gate change hands waits for its whole patience. The applier's one thread reads and refuses no other request meanwhile.

**Why it is open.** To cap that wait by the others' patience misses those that come later. To cut it into slices loses the large request's place, so that a stream of exclusive transactions could starve it.
It needs a place in line that outlives a call, as a request for the lock has. None of this has been tried.

**Test.** `tests/known_issues/standbys/sql-commit-waits-behind-a-large-update.sh`.
