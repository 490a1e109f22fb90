# Some pages that every table needs had no mirror

**Found by** a tester, which is a model: `storage/one-bad-block-after-a-killed-commit-stops-all-tables` and `storage/long-table-name-has-no-mirror`.

**How it showed.** After a large transaction's worker was killed, one bad byte in its directory made an unrelated table give `corrupt`. With pages of 512 bytes, one in a name of 212 bytes kept that table from being dropped.

**Cause.** The list of pages to mirror lacked the directories and names of published layer sets, and the value pages of the catalogue's rows.

**Fix.** It has both now. Leaves are read for that only with pages of 512 bytes, since larger ones hold any name whole.

**Tests.** `CatalogueDamage.*`.
