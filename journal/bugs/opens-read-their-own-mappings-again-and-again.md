# Opens read their own process's mappings again and again

Found by `IdleBesideACrowd.TheLogsOwnerFollowsAChmodThoughOtherUsersDoTheChores`, whose 40 opens took over a minute under TSan on a busy machine.

**Cause.** A newcomer whose knock is not answered at once looks for a holder that shows its tripwire. A process that has given up root cannot read even its own page tables, so each look came to nothing after it had read all the mappings. The newcomer then tried every other handle of that process, and every descriptor for each of those.

**Fix.** It looks at each process once in a try. That costs nothing, since the look does not depend on the handle.

**Test.** `Overwriting.ANewcomerLooksOnlyOnceAtAProcessThatShowsNoTripwire`.
