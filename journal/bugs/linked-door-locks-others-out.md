# A door with a second name locked other users out

A tester, which is a model, found it. After `cp -al` of a live folder, another user's open gave `busy`, even after a clean restart.

**Cause.** A socket with two links may be another program's, so nobody knocked at it. But nobody removed or replaced it either, and its holders thought that it still served.

**Fix.** Such a socket still gets no request and no rights. It now counts as having lost its name, so a member or the next first opener replaces it.

**Test.** `Planted.ADoorWithASecondLinkIsReplaced`.
