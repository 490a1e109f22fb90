# A closed database on a full disk

**The problem.** A session needed 44 MiB for its side files. On a full disk an opener first gave up groups of free pages, and if that was too little, only the command could erase,
by a second way of committing with its log in memory. That way was named in 15 files. A program could not erase at all, `compact` failed with 512-byte pages, and a quota was
never noticed, because the opener went by `statfs`.

**The choice.** The shared state is now memory, and a segment needs space only for the part in use. So the smallest log is a few megabytes, and a closed file keeps that much allocated past its reserve.
A commit whose log gets `no_space` punches it out, as a compaction would. Nothing is guessed, so a quota is the same case. The session in memory and the giving up of groups are deleted.

| where the spare could lie | |
|---|---|
| **at the end of the main file** | Chosen. `cp` keeps it, and punching it out holds up nobody. The file is 1 to 6 MiB longer, and 29 MiB at 40 GB |
| past the end, by `FALLOC_FL_KEEP_SIZE` | Not built. The length would stay, but no copy would have it, and freeing it takes a truncate, which holds up others while its caller is paused |
| in a log that stays | Not built. A closed database would no longer be one file |

**What went wrong first.**

- The closer allocated the spare in one call. An erase that had added a page left too little for that, so the file kept nothing. It now keeps as much as fits.
- The space that a segment must have grew with the database, page by page, so a few inserts could have stopped all commits. Now only a sweep's roots are required, and the spare has a margin over that.
- A removed log keeps its blocks while anyone has it open. Among short sessions, the next one found neither a spare nor free space. A spent log is now truncated once it has no name.
- A closer can put the spare back after the next session has taken it, so that session may take it again.
- The taker waited for the checkpoint turn while a paced sweep rested with it, waiting for commits. It now hurries that sweep.
- The spare went by the highest page number, and was 1.1 GB for a small file with a huge gap. It goes by the groups that are stored.
- Each root now takes a whole block of the log, so one segment no longer holds the roots of every sweep. The reserve grows with their number, within a sixteenth of the cap.

**What was lost.** The command could erase and compact with no free block at all. Now a file with no spare, such as a sparse copy, needs a few free megabytes, and the disk must let an empty log be created.
