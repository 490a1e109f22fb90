# Opening and closing without excluding anyone

**The problem.** After the last close the main file alone must be the whole database. After a crash, a missing log must be
noticed. So the header needs a mark that says which, and the last closer has to write it. But a closer may be paused anywhere,
and no opener may wait for it.

| option | verdict |
|---|---|
| The closer takes an exclusive lock, writes the mark, unlinks the side files | Tidy, and the simplest. But a pause inside blocks every opener, and a late unlink cannot be made harmless. |
| Side files named by session, so that a late unlink hits only old ones | People copy "the file and its log"; changing names would make that harder. |
| **Two numbered marks in separate bytes, and no unlinking** | Chosen. |

A closer writes only the closed mark, and a user only the in-use mark, with a higher number. A late write of either cannot undo
the other. The price is that three side files stay behind, with most of their space given back. A main file restored over a
closed database is refused until its old log is deleted.

The in-use mark is written at the first commit, not at open, so readers never write. Recovery does not write a segment header
either; the first commit opens a generation in the ordinary way. So a crashed database can be read on a full disk.

**Trusting the shared file.** A joiner must not trust one left by a power cut. Recording the boot id was rejected: a device can
lose its writes without a reboot. Instead some live process must hold a lock in the range named by the file's random session
number. That one test also catches hard links and replaced side files.

**What we got wrong.** This corner gave more of the simulator's findings than the commit path did (bugs.md). It was designed last
and had no model.
