# `begin` saw a commit that was not durable, after the handle's only ticket was confirmed

**Found by** a tester, which is a model, in a recorded load with slow syncs.

**How it showed.** A deferred update wrote nothing while another handle's checkpoint had a record waiting for its flush. A wait by its token returned. The next `begin` then read another handle's deferred commit, which a crash could still undo.

**Cause.** The ticket's position lay past that record, but its token names only the last commit. The handle went by the position, and so still took itself to have a deferred commit pending.

**Fix.** A handle has none pending once any question has found its last token's commit confirmed. The first fix covered only `wait` and `poll`, and the next tester came by `holds` and `at_least`. To wait for the position too would have cured only a database with no cluster, since on a host that position may be another commit's.

**Test.** `Batches.OnceTheTokenOfOneThatWroteNothingIsConfirmedTheHandleSeesOnlyWhatIsDurable`.
