# Upgrading format 1, restoring and salvage

Format 2 shares only its pages' bodies with format 1, and every released file must open. A restore also assumed that page *n* lies in block *n*:
with format 2 as the default it wrote a first root over the pages, and gave an empty database. Options below that have no numbers were
weighed by reading, and not built.

## One writer of whole files

`store/whole_file` serves restores, upgrades and the stand-in below. Pages in rising order are written once. An increment revisits groups, so the
writer reads such a group back, unseals it and seals it again. A writer that took only whole groups in order was proposed, and would have needed
every backup of a chain open at once, which a stream cannot give.

Pages that the last increment no longer has are blanked. Format 1's restore left them, with their erased values.

## Copy, and refuse on any doubt

Migration in place needs no room, but needs a second writer with crash cases of its own. A copy has one step that matters, the rename.

**Only pages in use are read.** The first plan was to copy every page and blank those that fail their checksum, since free pages may never have been
written. That would turn a damaged page of a value into a sound page of zeros. So the upgrade asks the tree which pages are in use, and refuses if one
of those is damaged. The price is that a database with one bad page must be salvaged before it can be written again.

**The old salvage reader could not serve.** It applied all entries since the oldest opening's horizon, and chose between them and the stored page by stamp. A bulk
load stamps its pages with the position at which it began, which may be older than an entry for the page's earlier life. The new reader does as format 1's
engine did: entries from the last reset on, over the carried image or the stored page.

**The id, the stamps and the positions are kept,** so chains of backups and standbys go on with no code of their own.

**Who removes the old log after a kill?** It can go only once the rename is durable. Looking for `-log` at every open could remove a log that a user has just put there
with an older main file to follow. The new file already has a flag, the sticky bit, while it is pending. It now keeps that until the log is gone.

**The old inode is spoiled,** since a bind mount may still lead to it. Changing its magic or version would give a false error to an opener that had opened the name
just before the rename, and checks the identity before it takes any lock. So the closed mark is overwritten instead.

**Hard links and owners that cannot be kept are refused.** Going on would split one database into two, or hand it to another user.

## Readers

| option | why not |
|---|---|
| upgrade into memory | it takes as much memory as the database |
| a second kind of session | branches in opening, statistics and checking |
| **an empty stand-in of format 2, with pages from the old files** | chosen: three lines in `read/` and `pager/` |

A reader that works alone keeps writers out. Here that would let one monitor, started first, stop every writer from upgrading. So the upgrade takes only the
presence lock, and a reader's next snapshot fails once its file has been replaced. An older release's lone reader is seen by the lock that it takes at the
end of its opening, which is checked again before the rename. One that is paused before that lock for the whole upgrade would read the last state of format 1.

## Salvage

It uses one root: the newest that the header and the log name, or else the newest in the file. Where the map is sound and a page is damaged, any loose copy is known to
be older, perhaps from another table, so the rows are reported lost. Where the map is lost, the newest loose copy is used and its keys are reported as perhaps out of date. A large value
is never put together from such pages, since the result might be one that nobody wrote.

## Checks

| what | result |
|---|---|
| 41 databases left by killing format 1's torture at random, read in place and then upgraded | each dump equals the older build's |
| the simulator's focus `upgrades`, 9,000 seeds | no violation |
| planted: no sync of the directory after the rename; nobody finishes a killed upgrade | caught at the second seed; at the first |
| `tools/torture/upgrades.sh` under kills | 42 interrupted copies, 8 of them still in format 1, all whole |
| a closed file of 518 MB in the page cache, once | 0.9 s with one commit, against 0.3 s for `cp` and `sync`. The new file is 2% larger |
| 0.1.0 and the last build of format 1, against this one | each refuses the other's live database |

That last build also knew an unreleased "version 2" with other marks, so it calls a closed file of this format damaged. Only another version number would cure
that. The number was kept, since no release is affected.
