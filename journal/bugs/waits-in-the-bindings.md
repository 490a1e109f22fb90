# Waits in the bindings that could not be ended, or held up others

A tester, which is a model, found these on the real programs.

| how it showed | cause | fix | test |
|---|---|---|---|
| Ctrl-C and `close` waited for a whole index to be built | Only waits ask `Options::interrupted`, and each batch's were too short | A build and a sweep call `check_interrupted` between batches | `LongWorkCanBeInterrupted…` |
| In Node, four calls of `open` or `tableSizes` on a host that was cut off stopped all work on files, and one held up the exit | They waited for the cluster in libuv's pool | An open has its own thread, and `tableSizes` uses the connection's | "a wait for the cluster holds up neither…" |
| SQLite or the drop-in left an empty file on a standby that had no copy yet | They make the file before the engine can refuse, to choose its rights | They call `should_create_database` first | `AnOpenBeforeAStandbysFirstCopy…`, `test_the_drop_in_creates_nothing…` |
| The drop-in's opens and readers waited for ever on a host that was cut off | Its handle has no timeout, as LMDB has none | On a cluster's host its readers give `EBUSY` after 10 s | `test_the_drop_in_gives_up…` |

**Cost.** The bindings now use one private header. A program for LMDB gets an error in an outage of over 10 s, which it used to wait out.

**Not chosen.** To ask `Options::interrupted` in every update would fail the last commits of a program that is stopping. To delete the empty file afterwards could delete the relay's copy, which takes that name.
The drop-in's open still waits without limit, since some programs delete their data after a failed one. So do its writers. LMDB's do too, and its programs take a failed commit for one that did not happen.
