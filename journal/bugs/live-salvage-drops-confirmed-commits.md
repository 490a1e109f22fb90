# A salvage of a cluster's host in use left out confirmed commits

**Found** by a tester (a model) in 0.7.2. All hosts of a quorum crashed just after commit 300 had returned. The old primary's relay started again, and `wharf salvage` there gave 299 commits, listed no loss, and exited with 0. With no process on the files it gave all 300.

**Cause.** `salvage_in_use` took what the host knew to be confirmed, and asked nobody. It was the one reader that did not go through `pin_latest`.

**Fix.** It goes through `pin_latest`. If the cluster does not answer, it copies what is known to be confirmed, lists every table as doubtful, and says how to get all that the host has stored.

**What failed.** The first fix took that silence for a doubt about the pages. A second tester showed that rows under a damaged branch then went to `lost+found`, and that sound indexes were marked for rebuilding. It is now only reported.

**Test.** `Nodes.ASalvageOfAHostInUseSaysIfItCouldNotLearnTheLatestCommit`.

**Cost.** One round of the cluster, or 10 s if that does not answer. A user who may only read cannot ask, and so always gets that warning on a host in use.
