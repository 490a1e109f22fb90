# A dump that failed loaded as if whole, and one that succeeded was not durable

Also `dump-to-a-file-is-not-durable` and `backup-to-standard-output-is-not-durable`. Found by testers, which are models.

- **Seen:** `dump -f jsonl | load` stored half the rows and succeeded when the dump met damage. After `dump >file` or `backup - >file`, a power
  cut lost the file.
- **Cause:** JSON Lines has no end mark, nor has LMDB's format between tables. Standard output was flushed and not synced.
- **Fix:** a writer holds back the end of its last line until the next one or the end. Pieces go out in writes that a pipe takes whole. A
  last line that tells of failure was the other way, but a killed dump cannot write it, and an interrupted one may block on it. Both commands
  sync their output.
- **Left:** something else, such as a full disk or `head`, can still cut JSON Lines at a line's end: `operator/cut-json-dump-loads-as-if-whole`.
- **Tried:** a tab after every object but the last, which other readers of JSON ignore. `load` then refused a cut dump, but also `dump | grep | load` and `dump | sort -r | load`, which work today.
  No mark can do better, since a filter that keeps the first rows gives the same bytes as a cut. LMDB's format, the default, has end marks for its tables.
- **Test:** `command.stops`.
