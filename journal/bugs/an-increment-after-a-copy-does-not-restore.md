# An increment after a copy did not restore

**Found by** the simulator, at seed 9700984530 of 0.7.3. It needs no fault.

**How it showed.** A standby was backed up, took a copy from its primary, and was backed up again with an increment. The restore refused that chain,
since the increment "needs other versions" of a page. No row was wrong, but the backup was useless.

**Cause.** A backup leaves out some pages that are still in use: garbage, and the feed's. It trusts that such a page gets a new stamp before a table
uses it. `CopyReceiver::put` drops a received page whose bytes equal those of a page in use, so the old stamp stays. In the seed, page 124 was garbage at the
base. The primary reused it with the same bytes, and the standby's next increment called it unchanged.

**Options.**

| option | verdict |
|---|---|
| Let a copy rewrite the pages of garbage, as it already does free ones | Not enough. The new test fails in the same way with a page of the feed, and no garbage |
| Let a copy rewrite every page that it receives | A copy that has no basis would then write the whole database through the log. An undo would still be left out |
| An increment stores every page if a rewrite has ended since its base | Taken. It needs no list of the kinds of page that a base may lack, and changes no format. It costs one full-sized increment after each copy or undo |

**The whole kind.** A page can come into use without a new stamp only through a rewrite, since a commit writes each page that it allocates, on the primary and on
every standby. Both kinds of rewrite, copies and undos, raise `rewrite_ended`. That word lasts for one session only, but so does a host's token: an
increment on a base from an earlier session stores every page anyway. An onlooker on a host can skip a rewrite's records, but it places no token at all.

**Test.** `Nodes.AnIncrementHasAPageThatItsBaseLeftOutAndACopyPutToUseAsItWas`, which fails with the seed's message without the fix. The seed passes.
