# `wharf_commit` in a body made `wharf_update` succeed with nothing written

**Found by** a reviewer, and reproduced by a tester (both models): `c-commit-in-body-drops-the-update`.

**Cause.** The refused commit went on to `wharf_end`, which rolls a borrowed transaction back.

**Fix.** It leaves a borrowed one alone, as C++ and Python do. No cost.

**Test.** `CApi.ACommitThatABodyIsRefusedLeavesItsWritesToTheUpdate`.
