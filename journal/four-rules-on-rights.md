# Four rules on rights

## The problem

Release 0.2.4 decided whether a file or link was safe by working out what its owner might do. It used the group database, a file's group, the directory's
mode, four kinds of attribute and a sticky bit. Each fix added evidence, and each piece of evidence could be stale or brought from elsewhere. Six scripts showed
rows leaking or a table dropped, and two more showed a service locked out or killed where SQLite was fine.

## What replaced it

docs/guide/rights.md has the rules. Commit 6f909ae did the outputs and links, and 9794d609 the log. `rights`, `output`, `side_files` and the new `log_file` went from
1,399 lines to about 1,140, and part of that came from the shared state leaving the disk. The review had expected about 840 fewer. Copying an access list to a
file with another owner, comparing two lists, and the locks that fence a paused remover all had to stay.

| question | chosen | not chosen, and why |
|---|---|---|
| The log's other names | 1, 2, 3 and so on | Random ones. A leftover could then be found only by listing the directory at every first open |
| When the name is recorded | At the session's start, if it differs from the mark's. That is a sync in a rare case | At the first commit. A session can begin a generation and die before its mark, and the next must find that log to avoid its positions. A late closer also needs the name, to see that the note and door are no longer its own |
| A spent log that a paused closer has locked | Wait 50 ms, empty it, and take the next name | Unlink it: the closer would wake and unlink a later log. Leave it: after one more session no mark shows that it is spent, and its rows stay for good |
| A log that cannot be as open as its main file | Its sticky bit says so | Always refuse: a service outside its database's group, with no access lists, could never recover. A flag in the mark: the holder of a copy can write that |
| How a joiner knows the log | A member's exclusive lock on it, or its being open to all the main file's users anyway | A shared lock, which any reader of that file can take. Reading its tags, which a blank log lacks |
| What a killed restore leaves | `compact` removes it | A file with no name until it is whole. That needs a second way for shares and FAT, which the removal covers already |
| An output's temporary name | The usual one, and a random one if that is taken | Always random: two writers of one target would not see each other where the directory cannot be listed |
| Whether id 65534 is "nobody" or unmapped | Ask the kernel, by `O_NOATIME` for the owner and `access` for the group | Read the namespace's map, which has 65534 in both cases |
| `chown` under a filter | Name the group in the access list | Skip only the calls that would fail. A filter kills for the others too |

The rule on outputs, as first written, would have dropped the limit that a private directory puts on a backup. That would have opened backups which 0.2.4 kept
closed, so it stays.

## Once for each flush

Names and rights are checked by the flush (`files/file_checks.h`). These are `statx` calls for each of 3,200 commits from Python, by strace, in one run each:

| writers | each commit looks | each flush looks |
|---|--:|--:|
| 32 threads | 8.3 | 2.8 |
| 1 | 13.6 | 14.8 |

A lone commit still looks at the names first, so that it is refused outright and not left in doubt. So does every commit in a session with a member who does not own the log.

## What went wrong on the way

- The first version swallowed I/O errors while removing an unfinished file, and went on under a random name. The simulator found the leftover.
- With the log's usual name taken at random, 7 of 3,000 simulated runs left a log behind, under a name that the mark did not have. A first opener now looks one name past the mark's.
- A log that tears or rots before its first header cannot be told from a user's file, and so stays. The simulator's check of leftovers had never seen those, since they used to be renamed.
- Every log of 0.2 has the sticky bit, for another reason, and at first that switched rule 2 off for upgrades. The upgrade's test cleared the bit, and so passed. A fault script found it.
- A kept log's zeros were given back 64 KiB at a time. With two copies of the log, forty swaps of a database made 94,000 calls in 9 s, and timed a script out. One call for each run does it.

## What it costs

Three new refusals, and a checkpoint when a user recovers a teammate's log. An empty or all-zero file under the log's name is deleted, whoever made it.

## The sticky bit, replaced

`chmod -R +t` on a crashed database turned off the refusal of a more private log. The bit also said too little: a log that had it honestly could be recovered into any copy.
The log now has an extended attribute with its main file's birthmark, which is a digest of the inode number and the time of birth. No `chmod` sets it, only a writer of the log can, and it fits no copy.
A field in the log's segment headers would work with no attributes too, but rights change while a segment is in use, and it would need a feature flag. Where there are neither access lists nor attributes,
such a recovery is refused, and its message has the commands that let it go on.

## A restore under a filter that kills for `chown`

A file that replaces another should keep its group, so a restore called `chown` under any filter, and systemd's killed it. Always to use the access list there would change the group for every user of Docker, whose filter allows the call.
A process cannot read its own filter. So a child makes the call, and if it is killed the access list serves. That costs one fork for each restore. Logs do not do this, since a fork at each open would stall a large process.
