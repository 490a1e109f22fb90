# A planned promotion dropped another host's commits

An independent tester (a model) found it. After `demote --to b`, c was promoted by force, committed and went down. `promote` on b then succeeded.

**Cause.** The successor asked only the primary that had named it.

**Fix.** It asks every listed host, twice.

**Cost.** While a host is away, the promotion needs `--accept-loss`.

**Test.** `Promotion.APlannedOneNeedsEveryHostsAnswer`, and `PLANNED_ASKS_ONE` in the model.
