# Files from before the quorum, put where a member lives

**The problem.** Only a commit told a database's files that they had a quorum. So files from before the first election served old snapshots, and those of
the first primary took writes by themselves. The same held for files from before `cluster init`, for a restored backup, and for an empty database that a program created at that name.

| where the fact could be | result |
|---|---|
| In the files, from `init --etcd` on, or from when a relay first hears of etcd | Needed, and not enough: older files lack it. We had feared that replayed commits would clear it. Now only a promotion does, which also removed the flag from undos and copies |
| In the relay's own directory | The library would have to parse the relay's notes, and the guide says that losing that directory costs only time |
| In a small file beside the database, which `DB*` does not match | Chosen. It belongs to the name, so it outlasts whatever is put there. It costs a lone database up to four failed system calls in an open |
| Elsewhere on the host, such as `/var/lib` | Not built. Containers that share only the folder would not see it, and an image of the machine puts it back too |

An open of such files waits for the relay. The other way was to have the first opener turn them into a standby. But a reader cannot write, and a mistaken
name would then change somebody's only copy.

`init --etcd` now ends lone commits at once. It must: the folder just after `init`, and the same folder put back a year later, have the same bytes.

## What no fix can cure

Let F be the whole folder at a time when the database had no quorum. In one world it never gets one, and a program that opens F must be answered from F, with no network and
no relay: that is what a lone database, or a primary whose standbys may lag, promises. In the other world it gets a quorum, which commits more, and F is put back. The library
reads the same bytes in both worlds, and nothing else, so it gives the same answer, which is wrong in the second. Inode numbers and change times do not help: a lone database that is put back
from a copy has new ones too, and a snapshot of the file system keeps the old.

Only the relay can tell the worlds apart, by its options or its peers. It used to refuse files from before `init`, and to leave an old lagging primary writing beside the quorum. Now it
asks etcd or the members whether this database has a quorum, and joins it. So the wrong answers end when the relay first reaches one of them.

## Wrong guesses

Files from just before `init` were going to be refused as parted, since each node drew its first digest at random. It is now the tag of the last commit.
