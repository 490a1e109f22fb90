# Side files that held nothing of value kept every opener out

**Found** by testers (models): `core/power-cut-leaves-shm-that-is-refused`, `core/unreadable-shm-blocks-reopening`,
`upgrade/upgrade-leaves-shm-that-blocks-every-open` and `everyday/idle-copy-with-its-log-is-refused`. No open worked until a
side file was deleted by hand.

**Cause.** Whatever was not known to be Wharf's was taken for a user's file, and refused. That included a blank log that a copy
had stripped of its flag, a `-shm` with another file's blocks after a power cut, and the one that 0.1.0 leaves when it is stopped
as it opens. An error in reading `-shm` ended the open.

**Fix.** A first opener sets these aside, so no byte is lost. It does not empty a flagged `-shm`, since `chmod -R +t` flags
users' files too. It reads `-shm` twice before it gives up on it, because the note in it of how far the log had got is then lost.
A joiner that was about to carry on the last session finds the name gone, and starts again. The upgrade removes 0.1.0's unsigned
`-shm`. The cost: the file that was set aside stays until someone deletes it. A reader with no write access still fails at an
unreadable `-shm`.

**Tests.** `Leftovers.*`, `UnreadableSharedMemory.IsNotNeededAfterACrash` and
`Upgrade.RemovesTheSharedMemoryOfAnOlderOpenerThatDidNotFinish`. The empty and all-zero files have moved from
`Identity.AUsersFileWithTheNameOfASideFileIsNeverChanged` to the first of these.
