# Root wrote through a link that a stranger had renamed

It was [left open](links-to-private-folders.md) by an earlier fix, and an independent tester (a model) confirmed it.

**How it showed.** A link to Alice's private database lay in a folder that others could write. One of them gave it another database's name, and root's `put` changed Alice's.

**Cause.** A link was judged only by its owner, who need not be whoever named it.

**Fix.** For root, a command that writes, a restore and any output refuse such a link unless those who can rename it [could change its target](../marks-and-who-is-believed.md) themselves.
That holds in a folder that anyone may write, or that passes on a group that may. A group that merely may write is often one user's own, and `sudo` in her project would then be refused.

**Cost.** Root must give the real path in those folders. Whoever can rename a link can still rename a real folder beside it, which no rule on links can see.

**Test.** `RootChangesNothingThroughOneThatOthersCanRenameUnlessTheyCouldChangeIt`.
