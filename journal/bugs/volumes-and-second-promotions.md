# A whole volume put back, a second promotion, and an empty file

Testers, which are models, found these ways round [the first fixes](hosts-answer-and-confirm-alone.md). The tests are in `tests/cluster/one_history_test.cpp`.

| how it showed | cause | fix | test |
|---|---|---|---|
| With the database at `VOLUME/wharf/db`, a volume that was put back or emptied confirmed commits alone | The only outer mark was in `VOLUME` | One mark always goes to a directory of the machine's, and is renewed every ten minutes | `AVolumeThatWasPutBack…` |
| A lagging standby's emptied folder confirmed commits in a new database | It had no outer mark | It has marks that forbid a creation | `ALaggingStandbysEmptiedFolder…` |
| A primary that returned and was promoted again was ousted by the dead host that had replaced it | `promote` began no epoch on a primary | It always begins one | `APrimaryThatIsPromotedAgain…` |
| A refused SQLite or LMDB open left an empty file, and the relay then ended at every start | The relay took it for a database | An empty file is none, and the first copy replaces it | the second above |

**Cost.** Deleting a host's whole tree cannot be told from losing it. So a new database at that path is refused until the mark, which the message names, is deleted too.
That at once stopped two of our own tools, which run a whole cluster on one machine, delete it and start again. So the marks in `/var/tmp` are cleared if they name two or more hosts, and every one has vanished (`PathsAreFreeAgain…`).
That guesses wrongly if some of a cluster's hosts share a machine with no `/var/lib/wharf`, and lose their volumes together.

| found next | cause | fix | test |
|---|---|---|---|
| After `leave` and `init`, a dead former primary ousted the live one | Epochs began again at 1 | `init` takes its epoch from the clock too | `EpochsGoOnRising…` |
| Another user's program made a database in an emptied folder | A mark in `/var/tmp` counted only for its owner | With no database, root's and the folder's owner's count too | `TheMarkOfAnEmptiedFoldersOwner…`, not run without the fix |
| A replaced primary that returned with `--etcd` founded a quorum of old rows | It asked its peers only for a quorum | It steps down if one leads, or has a later epoch | `APrimaryThatWasReplacedFoundsNoQuorum` |
| An etcd that refused, or `--etcd` on a lagging standby, stopped that host for good | The files were marked before etcd was asked | Nothing changes until etcd has answered, and on a standby until it has the record | `Founding.RelaysThatAreStartedWithoutEtcd…`, since [this and the row above were mended again](founding-among-lagging-standbys.md) |
