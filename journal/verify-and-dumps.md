# What verify and load accept

## One chain for verify and restore

`verify` read each backup by itself. It passed a chain with a missing increment, one with another database's base, and a
file that held the same backup twice. `restore` refused all three.

| Option | Result |
|---|---|
| Share only the check of the headers' order | misses an increment from a copy that went its own way: the positions fit, and only the pages' digest does not |
| Restore to a scratch file | exact, but needs room for the whole database |
| Keep each page's checksum in memory, and read both through it | chosen. 8 bytes a page, about 2 MB for each GB by arithmetic. A restore no longer reads its own output back |

An increment that is given alone is still checked by itself, since it may be meant for a standby. Several with no full backup
are refused: a nightly `verify *.bak` must not pass when the base is gone.

## Endless input

`load` held 7,172 MiB of a line that was no dump. A limit at the longest valid line would still be 6 GiB. So a line is cut at
64 KiB, and its reader asks for the rest only if the start is well formed. The same input now ends at 13 MiB. A value that
starts well and never ends is refused at 2 GiB of text, or up to 6 GiB if it is all escapes.

## LMDB's tools

- `mdb_load` 0.9.24 forgets the key order of its first section, so a dump that starts with an ordered table puts a placeholder
  first. An ordinary empty section was tried: `load` then saw the unnamed table in two orders. The placeholder has no
  `format=` or `type=`, which no other writer leaves out.
- `mdb_dump -p` before 0.9.25 writes `C:\backup` and `C:`, the byte 0xBA, `ckup` alike, and names no version. Refusing only
  escapes of printable bytes would miss that case, so every backslash is refused unless the user vouches for it.
- A read-only drop-in cannot list the tables that a load made, so `load` does. It does so only for a target that is named
  `.mdb` or that the drop-in has used, so that other databases gain no extra tables.
