# Older releases' locks on side files were misread

**Found** by a tester (a model): `upgrade/new-release-wipes-shm-of-running-old-one` and
`upgrade/upgrade-leaves-old-log-beside-waiting-opener`.

**The first.** After a database was renamed over one that 0.1.0 had open, the new opener emptied that process's `-shm`, and it
crashed. 0.1.0 holds a side file by its first byte, which `held_for_another_main` left out. Now that byte counts, and the opener
waits, or gives `busy`. The reverse is not fixed: 0.1.0 empties a newer release's `-shm`, whose handles then fail with `io`. Holding
the first byte would stop that, but 0.2.0 could then never clear a name.

**The second.** The upgrade spared an old log that a waiting older opener had locked, and cleared the flag that tells later openers
to remove it. So erased rows stayed in it. Now the flag stays for as long as the log does.

**Tests.** `Leftovers.TheSharedMemoryOfARunningFirstReleaseIsWaitedForAndLeftAsItIs` and
`Upgrade.LeavesALogThatAnOlderOpenerHoldsToTheNextOpen`.
