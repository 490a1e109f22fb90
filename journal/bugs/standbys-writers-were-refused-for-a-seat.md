# SQL writers on standbys were refused for want of a seat

**Found by** a tester, which is a model. With 700 writers on three hosts, up to 14% of transactions were refused, nearly all on the standbys, and the primary's own writers starved.

**Cause.** The applier cannot sleep, so its proxies stood in no line for a seat at the locks. They took any free one, gave up after 0.25 s, and then went on without locks.

**Fix.** A proxy takes a ticket in the same line, and the applier polls for it. It gives up on the same terms as the others.

On four cores of a busy machine, 700 writers then made 10,700 and 11,600 commits in 15 s with none refused, against 8,800 with 1,390 refused.

**Test.** `SeatLine.AStandbysTransactionStandsInItForAsLongAsOthersGetSeats`.
