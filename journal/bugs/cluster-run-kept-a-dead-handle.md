# `wharf cluster run` kept a handle on files that were gone

**Found by** a tester, which is a model. After older files were copied over a host's own, the command's handle kept the relay from starting. After `mv b old; mkdir b`, it never started its program. It said nothing in either case.

**Cause.** It asked only whether the file still had its name in the folder that the handle holds open. Since 0.7.1 it also passed over `incompatible`.

**Fix.** It compares the handle's file with the one at the given path, and drops a handle that gives `incompatible`. It then waits for a database at that path, and tries to open it for 5 s before it ends with the error.

**Tests.** `OneHistory.AProgramRunsAgainOnAPrimaryWhoseFolderWasMovedAway` and `AProgramsCommandLetsGoOfAFileThatWasOverwritten`. Neither ends without the fix. The tester's scripts pass.
A first version of the second test put back all of an older image. The open then refused that log as damaged, and the command ended with that error.

**Cost.** The command opens the file at each look, about 50 times a second.
