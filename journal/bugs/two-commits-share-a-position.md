# Commits that changed no byte shared a position

**Found by** a tester (a model): `clients/two-commits-share-a-position`. A lease that was renewed with the same bytes got the same fencing number, and `wait_for_commit` missed it.

**Cause.** A draft with no changed page ordered no record.

**Fix.** A transaction that wrote anything asks for a record, which then has no entries. 0.2.0 accepts such a record. The empty drafts that serve as barriers still order none.
Such a commit now costs a flush.

**Test.** `Handles.ACommitThatChangesNoByteHasAPositionOfItsOwn`.
