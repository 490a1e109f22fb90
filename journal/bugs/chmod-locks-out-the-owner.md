# A chmod of a closed database with an archive locked out its owner

A tester, which is a model, found it. After `chmod 640` of the main file alone, every open was refused, since the kept log was "closed to some of the main file's readers".

**Cause.** A log named its main file only if it had been the more private of the two while it was in use.

**Fix.** Every log names its main file, where the file system records times of birth. A copy of the main file is refused as before.

**Test.** `Planted.AMainFileThatAloneWasMadeMoreOpenStillTakesItsOwnLog`. Three tests of that refusal had used a `chmod` to stand for a copy, and now make a real one.

**Cost.** A first open sets one extended attribute.
