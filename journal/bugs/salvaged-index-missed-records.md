# A salvaged index missed records

A tester, which is a model, found this in 0.7.0. A salvage lost one page of a unique index, and said so. In the copy, searches missed 287 of 5,000 records, and a duplicate was stored.

**Cause.** The copy's definition still called the index ready.

**Fix.** If a loss may concern an index or its records, the salvage puts the mark of an unfinished build into that index. Queries that need it then fail, and so do writes that a unique one would have to judge. The next definition that names it builds it again.
Its sound entries stay, so a program of 0.7.0 is no worse off on such a copy.

**Test.** `records.RecordTables.AnIndexThatASalvageDoubtsIsBuiltAgain`, which fails without the fix.

**Cost.** One read for each index when a process first meets a schema.

## Any change of schema forgot the doubt

Another tester, also a model, found this in that fix. After a new column, the unique index took a duplicate, and the next full definition removed it.
The doubted index was stored as not ready, and so passed for a new one, which refuses no write. A stored index now never goes back to that state.
The fixer found that a definition with an impossible new index also removed the doubted ones that it named. They now stay. The same test covers both.

## Loads, and release 0.7.0

A reviewer, which is a model, found two more by reading.

- A dump of such a copy did not load, since the mark counted as an entry too many. A load no longer counts the entries of a marked index (`test_an_index_that_a_salvage_doubts_is_loaded`).
- The build emptied the index while 0.7.0 still took it for ready. It now erases only the entries that match no record, and then adds the missing ones. The first test stops a build halfway to show that. To store the index as not ready would have let 0.7.0 store any duplicate.
