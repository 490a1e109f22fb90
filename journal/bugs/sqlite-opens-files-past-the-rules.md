# SQLite opened files past the rules on rights

A model found these by reading. The extension followed a stranger's link in `/tmp`. `wharf import` filled a file that a stranger had put there. It also let SQLite open its source and a scratch copy by names that others could swap.

**Cause.** SQLite resolves links by itself, and an import had no rule for a target that exists.

**Fix.** The engine resolves every path that has a link. An import's target is judged as a restore's is. The scratch copy has no name. SQLite opens the source by its resolved path and refuses links in it, but a directory could still be swapped between SQLite's own check and its open.

**Test.** `sqlite.strangers`, whose cases of other users need root. It fails without the fix. No test swaps a name during an import.

**Cost.** A path that has a link is resolved twice.
