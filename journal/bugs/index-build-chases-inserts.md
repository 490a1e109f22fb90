# An index's build never ended beside inserts

An independent tester (a model) found it.

**How it showed.** Beside three workers that inserted, the index of 200,000 records was not ready after 30 s. It now takes 2.3 s.

**Cause.** The build had no end, so it went on through records that their writers had entered already.

**Fix.** Its first batch reads the table's last key, and stores it with its progress. Keys are self-delimiting, so the value is the two keys one after the other. A value with one key, from an earlier release, is read as before.

The end could not be kept in the builder's memory. A write that breaks a unique index makes the build start again, which empties the index, and a paused builder's old end would then leave records out.

**Cost.** The first batch conflicts with inserts at the table's end, until it has priority. Inserts with random keys still lengthen a build, since those ahead of it are passed once.

Tests: `HalfBuiltIndex.*`.

**Left.** The tester of this fix, a model, showed that the last key bounds only appends at the table's end. Under a key of site and sequence the build still chases any site but the last. No cure was tried, and its script is `everyday/index-build-chases-a-compound-key`.
