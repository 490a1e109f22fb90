# A dump that failed loaded as if whole, and one that succeeded was not durable

Also `dump-to-a-file-is-not-durable` and `backup-to-standard-output-is-not-durable`. Found by testers, which are models.

- **Seen:** `dump -f jsonl | load` stored half the rows and succeeded when the dump met damage. After `dump >file` or `backup - >file`, a power
  cut lost the file.
- **Cause:** JSON Lines has no end mark, nor has LMDB's format between tables. Standard output was flushed and not synced.
- **Fix:** a writer holds back the end of its last line until the next one or the end. Pieces go out in writes that a pipe takes whole. A
  last line that tells of failure was the other way, but a killed dump cannot write it, and an interrupted one may block on it. Both commands
  sync their output.
- **Test:** `command.stops`.

## Cut by another program

`operator/cut-json-dump-loads-as-if-whole`: `head`, or `tee` on a full disk, could still cut JSON Lines at a line's end, or LMDB's format between two tables.

- **Fix:** the marks are blanks that other readers ignore, those of 0.2.0 too. In JSON Lines the first line ends in three and the last in one, and `load` refuses more firsts than lasts.
  In LMDB's format a blank after `mapsize=` says that another table follows.
- **Tried:** a tab after every object but the last. That also refused `dump | sort -r | load`, and nearly every `dump | grep | load`.
- **Cost:** a filter that keeps the first line and drops the last is refused, since it can give the same bytes as a cut. The error names a `sed` that removes the mark.
  Dumps of older releases have no marks, and a cut within the first line's three blanks removes its mark.
- **Test:** `command.transfer` cuts both formats at every line.
