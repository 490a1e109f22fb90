# With no extended attributes, an owner could not open their crashed database

A model found it, from the manual's exceptions. It took an owner who is not in the main file's group.

**Cause.** The log was then more private than the main file. Only an attribute showed that nobody had put it beside a more open copy.

**Fix.** On a file system with no attributes, such a log is also recovered if both files have one owner, and only that user and root may write the folder.

**Test.** `Planted.WithNoAttributesAMorePrivateLogIsRecoveredOnlyIfNobodyElseCanHavePutItThere`.

**Cost.** There, an owner who puts their private log beside a more open copy is no longer stopped. The folder is judged by its present rights.

**Left.** A folder that others may write (`admitted/crash-without-attributes-refuses-the-log`). A label in the note is unsafe, since a writer who has been shut out may still have a note open.
One in the segment headers would be safe, but those have a fixed size, so it needs a new format. Neither was built.

**Tried for 0.7.1.** A build recovered such a log in any folder, if the caller owned both files. The script passed, but it leaked. A teammate renamed the log of a private database beside an older copy that was open to him.
The owner opened that copy, and he then read a row that had been committed after he was shut out. So it was left out.
