# Open: after a commit that is dated far ahead, later times are refused

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** One commit is made with the clock 30 days ahead. Every time before that date is then ambiguous, until the commit is pruned a whole period later. In 0.7.1 a base and a pruning cured it at once, so this is a regression of f6cd62be, which stays since it cured a loss.

**Cause.** The commit's parent claims those 30 days, and pruning keeps what is far ahead, since its own clock may be the wrong one.

**Rejected, by reasoning.** Dropping the parent's claim, or pruning it. A quiet month, one true commit and a clock that is then set back leave the same dates. That month's times would give later rows.

**Left to try.** Store that an archiver saw the leap ahead by its steady clock.

**Script.** `archive/commit-dated-far-ahead-refuses-later-times`.
