# A restart, a paused closer or a full disk made older tickets unknown

**Found by** testers, which are models: `core/often-paused-closer-makes-tickets-unknown` and `operator/refused-open-on-a-full-disk-forgets-tickets`. The restart was a listed cost
of [keeping histories apart](put-back-database-confirms-absent-commit.md). 0.2.0 confirmed all these tickets.

**Cause.** Each of these makes a closed file look like a copy that was put back, so the next session skips generations and ends a run. Block 0 listed the ended runs, but only increments
asked that list. A ticket was confirmed only in the latest run.

**Fix.** A ticket from before that is looked up in the list. A listed run is one that a session inherited whole, so this confirms only what that session would have.
A false suspicion now costs one of the list's places and no answer, whatever raised it. Tickets also outlive any crash that kept their commits.

**Cost.** One read of block 0 for each question about so old a ticket. Nothing new is written.

**Left.** These say `outcome_unknown`, and never confirm wrongly:

- The list has 149 places with pages of 4,096 bytes or more, and none with 512. A crash can take two.
- A run is listed by the session that ends it. An older release lists none, nor does an opener that lifts a closed file's floor after a process died inside its first commit.

**Test.** `History.TicketsOutliveWhatOnlyLooksLikeACopyAndAnyCrashThatKeptThem`, and the simulator's `confirm_forgotten_ticket`. Both scripts passed before they were removed.

**Scripts** of what is open: `upgrade/older-release-makes-tickets-unknown` and `operator/many-restarts-make-tickets-unknown`.
