# Root's `archive base` followed the owner's link

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** With `PLACE/head` a link to a folder of root's, a file there was replaced by one of the owner's.

**Cause.** The folder store used plain paths.

**Fix.** It reads, writes, makes and removes through the code that judges links for backups.

**Test.** `Archive.InAFolderFollowsNoUsersLinkToRootsFiles`.

**Cost.** A walk along the path for each object.
