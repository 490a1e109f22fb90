# With no answer from the cluster, commits went on and reads gave no cause

Testers, which are models, found these on the real programs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A primary with no majority put up to 16 MiB of deferred commits in doubt | Only a wait for a commit noted the stall | A writer notes it too, once it has seen a durable commit unanswered for a second. So does a close that times out | `DeferredCommitsStopWithoutAMajority…`, `ACloseThatGivesUpOnTheMajority…` |
| Handles on a parted host's moved files gave `busy` after the new copy had arrived | No relay answers for those | A read that gives up looks whether another file has the name, and then gives `incompatible` | `AReaderIsToldIfAnotherFile…` |

**Cost.** A commit behind an unanswered one reads the clock. Each writer goes by its own, so processes that each commit once and exit without closing are still stopped only by the 16 MiB. `standbys/brief-writers-put-many-commits-in-doubt` shows that.
