# Standbys with very small disks stopped a quorum

A tester, which is a model, once saw inserts give `not_primary` in place of `no_space`. Another model repeated it on the real programs, with four writers and standbys' disks of 48 or 64 MB.

**How it showed.** Both standbys refused commits for want of space. No epoch opened again, and no host answered.

**Cause.** A voter left half of a small disk for its log when it told its room. Under load the log took 40 MB, so the primary ordered pages that no majority could store.

**Fix.** It leaves at least a segment more than its log has, up to the share that a large disk leaves.

**Test.** `FullDisks.AQuorumDoesSoWhereTheLogTakesOverHalfOfADisk`.

**Cost.** On disks under 100 MB a database stops growing sooner: at about 5 MB of rows on 48 MB, and 12 MB on 64.

**Still open.** Another tester, also a model, got 2.7 MB onto 48 MB, and nothing once overwrites had grown the log to 37 MB: `standbys/small-quorum-takes-no-row-after-overwrites`. The count includes kept log that a voter could give up. To leave that out was not tried, since too low a count stops the whole quorum.

**Not a bug.** A primary whose own disk fills hands over to a voter that has room, and its writers then rightly get `not_primary`.
