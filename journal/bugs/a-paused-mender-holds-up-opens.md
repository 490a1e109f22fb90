# A paused mender of the door held up opens from other containers

**Found by** the simulator, with seed 528716351 at commit 91e0a3d3.

**Cause.** There were two. A member that had joined through `/proc` had no share in the door's socket until its first round, a second later. And a member that got no answer at the door took its name for a socket
of its own. If it was then paused, the earlier holders heard no knock until their next round. In that seed one member was running throughout, and an open still waited for two seconds.

**Fix.** A member that came without the socket has its first round after a sixteenth of a second. A mender leaves a silent socket its name, and takes a spare one, at which newcomers knock anyway.

The early round is left out in a crowd. When hundreds open at once, knocks go unanswered, and each further socket has an alarm of its own that nobody puts off. That is reasoned, and not measured.

**Tests.** `sim.regression.APausedMenderHoldsUpNoOpen` catches the late round at its first seed. No scenario caught the taken name by itself in 1,000 seeds, since that costs one second and the simulator's
timeout is two. `HandingBetweenUsers.AMenderLeavesAPausedMemberItsSocket` does, on real sockets. `AMenderThatIsPausedBeforeItsRemovalTakesAwayNoLaterSocket` needs a mender that removes something, and now gives it the socket of a dead process.
