# A daemon hid the deferred commits that its parent had lost

**Found by** a tester, which is a model. A program deferred 3,000 commits and called `daemon(3)`. Up to 588 were gone, and yet the child's close succeeded, or its wait for a later ticket did.

| how it showed | cause | fix |
|---|---|---|
| The close succeeded if the parent's id had been used again, `/proc` was another namespace's, or the parent was not yet reaped and there was no `/proc` | The id decided whether a loss was reported | A fork notes the parent's id, so a child that has another parent knows that the first has ended |
| So it did in a new namespace of processes | No id means anything there | The close attaches if any ancestor had an unconfirmed ticket, and asks that one's lock |
| A later ticket was confirmed | The child's engine knew nothing of the parent's tickets | A child that attaches to a later session looks the last one up. A loss is then reported as after a failover |

**Tests.** `DaemonsLostCommit.IsReportedThoughAStrangerSeemsToHaveTheParentsId`, `IsReportedInANewNamespaceOfProcesses` and `IsNotHiddenByALaterTicket`. Each failed without the fix.
The tester's two scripts pass, the first by all four routes.

**A bug of that fix,** found by another tester: workers inherited the loss although the daemon had asked about it before it forked them. A child now skips a loss that a nearer ancestor inherited and was told of.
It still looks past an ancestor that inherited none, since that one may have shared the session that was lost. Test: `DaemonsLostCommit.StopsItsWorkersOnlyUntilItHasAsked`, which failed without this.

**A forgotten ticket counts as lost,** so a child may be refused though the commit was kept (`everyday/child-is-refused-over-a-forgotten-ticket`). To act only on `Fate::absent` would hide real losses: once any epoch is forgotten, `History::not_found` gives `Fate::unknown` for those too.

**Cost.** Two calls of `getpid` for each fork, which were not timed. A grandchild's close attaches more often.
