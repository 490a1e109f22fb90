# A newcomer ports a program to each interface

**The question.** Can someone who wrote none of Wharf install each part, port a program with the user's pages and the public declarations alone, and get right answers under faults?
The trial used commit 94baca68, on a 32-core guest whose load was 80 to 150 from other work. Its times are therefore rough.

## Installing

| way | result |
|---|---|
| Four Debian packages, by `apt install` in a private root | They take 1.2 to 3.3 MB each. A C program was built on them with pkg-config |
| A wheel, and pip from a git URL | The wheel takes 6.6 MB, with the command and the extension. The first try failed, because the page did not say that `--no-build-isolation` needs `wheel` |
| An npm tarball, and npm from a git URL | The tarball takes 1.9 MB. Its types pass `tsc --strict`, and refuse an async body and a wrong column type |
| FetchContent from a git URL | The same C program was built and run |

## Under kills and pauses

Each worker recorded what it was told, and the record was checked afterwards. Pauses lasted up to about 2 s. No confirmed commit was missing, and no refused one was there.

| program | kills | pauses | what was checked |
|---|--:|--:|---|
| A SQLite shop with triggers, FTS5 and savepoints, imported from SQLite's file. Three workers preloaded the Debian library, and three loaded the wheel's | 92 | 201 | 65,574 confirmed orders and `integrity_check`, on Wharf and on its export. One plain `BEGIN` was refused, which the guide allows after a pause |
| The same shop, through 16 power cuts on ext4 and XFS | | | 20,193 confirmed orders, and `integrity_check` after each cut |
| A help desk on records, in Python and TypeScript at once, while another process added and dropped an index | 72 | 138 | 32,260 confirmed tickets and 3,287 refused duplicates. The sums were right through the index 61 times, and by `wharf sql` 15 times |
| A chat room on `wharf.aio` and the C descriptor, with cancellations in both | 58 | 154 | 34,449 confirmed posts, numbered with no gap. None of the 4,877 that were cancelled before their body ended was stored |
| 30 loads of 300,000 rows, three at a time | 18 | up to 30 | Each table had all of its rows or none |

| suite, on the installed packages | on Wharf | on SQLite 3.54 |
|---|---|---|
| Django 5.2.20: the modules on models, queries, transactions, schemas and migrations | 5,252 run, of which 391 skip, and none fails | the same |
| SQLAlchemy 2.0.59: SQLite's dialect, engine, sql and six files of orm | 11,790 pass, and 729 skip | the same, with one "database is locked" in a teardown |
| `abstract-level` 3.1.1 | all 5,132 assertions pass | |

## What it found

`load` was given 83 files, made to look as spreadsheets, shells and libraries save them.

| find | cure |
|---|---|
| **A wrong answer.** A heading that was wrapped in its cell spans lines. The last line passed for the header, so rows were stored under the column name `(kg)"` | The header is now read as a row |
| UTF-32, UTF-16 with no mark, and binary files were told to change their line endings. PDF, XML and web pages were not named | UTF-32 is read, and the others are named. A binary file is known only by a zero byte in its first line |
| `--encoding` overruled a byte order mark | The mark decides |
| After `wharf import`, `wharf sql` said only "no such table" | It says how to query that database |
| The pages lacked the Debian path of the extension, the limit on a header, the rule for quotes in TSV, and how to list tables of records | They have them |
| SQLAlchemy's tests delete their database while it is open, which left seven logs of 38 MB | None. This is documented behaviour, and the SQLite guide now says so too |

Some odd files are still refused with a line number: a column of text with no name, as pandas saves its index; a final Ctrl-Z; and lines that end in two carriage returns and a newline.
A CSV file that starts with `[` is taken for JSON.

## Times

| | small | large |
|---|---|---|
| `import` and `export`, of 156 KiB and 336 MiB | 74 and 29 ms | 0.5 and 0.7 s |
| The shop's lone writer on those, against SQLite at `FULL`, in three pairs of runs | 0.96 to 1.37 times | 0.94 to 1.18 times |
| Its first 30,000 reads | 1.55 to 1.67 times | 0.64 to 0.90 times |
| Adding an index, to 1,000 and 1,000,000 records | 0.04 s | 13 s |
| `wharf sql` on those: a `group by`, and a search by index | 15 and 17 ms | 1.3 s and 18 ms |
| Node's updates a second on those, 1 and 100 at a time | 660 and 15,800 | 620 and 11,800 |
| `load` of 1,000 and 2,000,000 unsorted rows, as CSV and JSON | 0.12 and 0.14 s | 12 and 16 s |
| SQLite's `.import` of the same CSV | 0.04 s | 19 s |
| `wharf.aio`'s updates a second | 1,100 with one task | 28,600 with 100 tasks, and 9,200 with 5,000 |
| The C descriptor's commits a second | 740 with one under way | 23,000 with 1,000 |

**Reads of a large SQLite file miss the target of 0.8 while a process is new.** Its first 30,000 queries made 75,000 reads of the file, against SQLite's 37,000, and took 8.6 to 10.8 µs of processor time each.
Later ones took 5.2 to 8.4 µs, against SQLite's 6.7 to 9.3.

**The small service takes 64 lines on records, against 66 on SQLite,** or 51 against 53 without the blank ones. That target had no figure. The port keeps every operation and tests its constraints by hand, and its two reports run `wharf sql`.
In three alternated runs of 5 s, without its Node worker, its web workers made 3,700, 15,300 and 15,400 writes a second, against 820 to 1,440. Their p99 was 4 to 11 ms, against 130 to 530.

**The gateway on records made 82%, 89% and 89% of its plain rate,** against a target of 70%. Those were alternated runs of 3 s with 48 processes on 0.1 GB, built with `-O1`.

## Not tried

Other distributions; files saved by a real Excel; better-sqlite3; the rest of Django's and SQLAlchemy's suites; the packages of the relay and the LMDB drop-in.
The figures for [48 SQL writers](sqlite-turn.md) and for [Node against `lmdb`](event-loops.md#node) were not measured again.
