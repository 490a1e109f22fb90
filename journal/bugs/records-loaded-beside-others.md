# A load of records upset running programs, or was refused in bulk

A tester, which is a model, found two gaps in [the first fix](records-loaded-in-part.md). After an index had been rebuilt, loading an older dump into the emptied table gave running programs `not_found`. `--bulk` refused records if the database had others.

**Cause.** The dump brought back a catalogue row that programs had cached with the old index. And a bulk load fills only empty tables, which the catalogue was not.

**Fix.** A load leaves a definition that exists alone, having checked that it is the same. A bulk load adds new ones in a transaction just before its rows.

**Test.** Two tests in `python.dumped_records`, of a rebuilt index and of a bulk load. They fail without the fix.

**Cost.** A bulk load that fails at its very end can leave those records defined and empty.
