# Damaged bundles kept every opener out

**Found by** a tester, which is a model.

**How it showed.** [Four damaged bundles](few-bad-blocks-stop-checkpoints.md) stopped the checkpoints. After a few more sessions no open worked, not even to read a sound table.

**Cause.** Each session left its log, so a first opener tried to empty that. It went on after `no_space` or `corrupt`, but this checkpoint fails with `io`.

**Fix.** It goes on after `io` too, unless that has left the header in doubt. It costs nothing.

**Test.** `FourDamagedBundles.KeepNoOpenerOutThatWouldEmptyTheLog`.
