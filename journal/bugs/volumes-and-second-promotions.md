# A whole volume put back, a second promotion, and an empty file

Testers, which are models, found these ways round [the first fixes](hosts-answer-and-confirm-alone.md). The tests are in `tests/cluster/one_history_test.cpp`.

| how it showed | cause | fix | test |
|---|---|---|---|
| With the database at `VOLUME/wharf/db`, a volume that was put back or emptied confirmed commits alone | The only outer mark was in `VOLUME` | One mark always goes to a directory of the machine's, and is renewed every ten minutes | `AVolumeThatWasPutBack…` |
| A lagging standby's emptied folder confirmed commits in a new database | It had no outer mark | It has marks that forbid a creation | `ALaggingStandbysEmptiedFolder…` |
| A primary that returned and was promoted again was ousted by the dead host that had replaced it | `promote` began no epoch on a primary | It always begins one | `APrimaryThatIsPromotedAgain…` |
| A refused SQLite or LMDB open left an empty file, and the relay then ended at every start | The relay took it for a database | An empty file is none, and the first copy replaces it | the second above |

**Cost.** Deleting a host's whole tree cannot be told from losing it. So a new database at that path is refused until the mark, which the message names, is deleted too.
