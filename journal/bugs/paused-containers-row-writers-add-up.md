# The SQL writers of a paused container hold up a row for 0.25 s each (open)

**Found by** a tester, which is a model. With 40 writers of one row paused together, a writer outside their container waited for 10 s. With no container it waited for 0.5 s.

**Cause,** by reading. A waiter cannot see that a process in another PID namespace is stopped, so it gives each one in the line 0.25 s to show life.

**Not fixed.** No change was tried. After one such lapse, the other waiters of that namespace could be given only a few of their naps.

**Script.** `sql/paused-containers-writers-add-up`.
