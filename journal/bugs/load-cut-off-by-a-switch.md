# A load that a switch cut off kept its pages

A tester, which is a model, moved the primary away during a bulk load, and back. While the loading program stayed attached, its rows stayed in the
file, and `compact` gave `busy`.

**Cause.** A handle forgot its abandoned trees when the tenure ended, since an undo lets their ids be used again. Nobody else frees a live owner's trees.

**Fix.** It keeps them, and gives them up once its host leads again. It spares a tree that has another owner, and any id at or above the lowest
that it has used in a later tenure.

**Test.** `CutOffLoad.IsGivenUpOnceItsHostLeadsAgain` failed without the fix. The test beside it guards a later load with the same id.

**Cost.** Such a handle has a thread that looks at the write gate ten times a second, for as long as its host is a standby.
