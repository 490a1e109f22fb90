# An open went through every descriptor of the machine, long after it had ceased to need to

Found by `scripts/shake` under ASan, in `ShortLived.ThousandsOfProcesses…`, on a machine with some 3,000 processes. A model traced it.

**How it showed.** Two of 1,200 opens gave `busy` after 10 s, though only four processes used the database. In a repeat, some opens took up to 10 s and most of a second of processor time, where the others took 20 ms. A profile had them in `Door::search`.

**Cause.** A newcomer that gets no answer within 60 ms looks for the shared memory through all of `/proc`. A member that is dying, or short of a core, is enough for that. The search ran to its end even if that member had gone or answered meanwhile, and the open then found its time used up.

**Fix.** Every 32 ms the search tries the quick ways again, and it ends once one of them works or no member is left. It keeps its place, so it still reaches a paused member that shows no address.

**Test.** `SearchOfAllProcesses.*`.
