# A killed compaction left room counted that was not there

**Found by** the compaction's author, a model, by reading. The test below first showed it.

**How it showed.** A compaction was killed after it had dropped its tail. Old versions took the freed blocks, and new rows reused the pages. The file then had 1.2 MB less room past its end than those rows alone took.
The checkpoint on the full disk still succeeded in that run, so no failure of a call was seen.

**Cause.** The session counted the dropped images as stored until the compaction lowered the count, some steps later.

**Fix.** Before it orders such a root, a compaction adds the images to a shared count. While that is not zero, a commit that uses a group with no pages allocates room for it. A count that is too high only asks for too much.

**Cost.** After such a kill, the file may take up to the dropped tail more than it needs, until the next compaction.

A kill around a punch or a truncate [was fixed before](truncate-takes-the-room-of-commits.md).

**Test.** `SmallDisk.HasRoomForThePagesThatAKilledCompactionHadDropped`.
