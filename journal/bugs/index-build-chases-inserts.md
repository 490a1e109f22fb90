# An index's build never ended beside inserts

An independent tester (a model) found it.

**How it showed.** Beside three workers that inserted, the index of 200,000 records was not ready after 30 s. It now takes 2.3 s.

**Cause.** The build had no end, so it went on through records that their writers had entered already.

**Fix.** Its first batch reads the table's last key, and stores it with its progress. Keys are self-delimiting, so the value is the two keys one after the other. A value with one key, from an earlier release, is read as before.

The end could not be kept in the builder's memory. A write that breaks a unique index makes the build start again, which empties the index, and a paused builder's old end would then leave records out.

**Cost.** The first batch conflicts with inserts at the table's end, until it has priority. Inserts with random keys still lengthen a build, since those ahead of it are passed once.

Tests: `HalfBuiltIndex.*`.

**A second route.** The tester of this fix, a model, showed that the last key bounds only appends at the table's end. Under a key of site and sequence the build still chased any site but the last.

So a build now takes its keys from a snapshot, and reads only those records in its transactions. Its work is then what the table held at the start, whatever the keys. Beside eight workers that append, the index was
ready after 14 s on a busy machine, where it had not been after 30 s. To pass over records whose entry exists would only have been a faster chase.

The snapshot must be from after the index was last emptied. The end alone cannot show that, since two builds may have the same one, so it is followed by a random number. Release 0.9.0 reads that as a bound on the same
records, and keeps it. A snapshot that has expired, or whose last commit was undone, is replaced. `compact` waits for it as for any reader.

Tests: `BuildBesideWrites.*`.
