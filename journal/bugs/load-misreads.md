# `wharf load` overwrote a live table, and misread six kinds of input

A tester, which is a model, found this in release 0.6.0. `--table ships_old` with a drop-in's dump filled `ships`. A title, or a joined file's header in another order, was misread. So were a last letter in windows-1255 or 1258, a byte order mark below a title, commas under `--format tsv`, and the cut output of `scan`.

**Cause.** After an unnamed section, later ones kept their names. A second header was known only if it was identical. The rest were steps left out.

**Fix.** The unnamed section counts as a table. A row that has the key's name and another column's is refused. So is one of the first ten that has the key's name as its key, or anywhere after a gap. `iconv` is flushed, the mark is dropped, `tsv` sets the delimiter, and a scan's last line needs its end.

**Test.** `command.misreads`. It fails on 0.6.0.

**Cost.** A few sound files are refused, with the line named.
