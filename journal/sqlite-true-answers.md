# Making the SQLite VFS's answers true

Field trials of 0.7.3, which models made, found four ways in which an unchanged program lost data. Each time the VFS said or assumed something that holds for SQLite's own files and not for it.
The timings below are from a busy 32-core guest, on tmpfs, and show only ratios.

## Encrypted pages

The VFS changed a 2 in bytes 18 and 19 of the header to a 1, raised the schema counter after a failover, and read the file's size from the header in a commit to several files. In SQLCipher's files those bytes are ciphertext.

| option | verdict |
|---|---|
| Edit only a header with SQLite's magic | Not enough. `cipher_plaintext_header_size` leaves 16 or 32 bytes in the clear, and a checksum may cover a plain header |
| Refuse the first commit | It stops libraries that have a database of their own under the preload |
| Read a header only if its 39 fixed bytes are right, and edit it only if pages have no reserved bytes | Chosen |

A header that cannot be edited cannot make SQLite forget an undone schema. So such a connection is refused once the history lacks the last commit that it saw.
SQLCipher 4.22 failed within 2,000 commits before, and now passes its own check after 2,000, with and without a clear header. Debian's is built on SQLite 3.15, and is refused at the open.

## Codes that make programs delete a file

`incompatible` became `SQLITE_NOTADB`, and `corrupt` became `SQLITE_CORRUPT`. The first covers a sandbox and a second link, and the second a sound copy beside a stale `-note`.
Sorting the causes would need a flag on each, and the next cause would be missed. So the VFS gives neither code. As the default VFS it passes every file that is not Wharf's to SQLite, which says what it thinks of it.

## Rollback modes

| option | verdict |
|---|---|
| Answer `wal` to every mode | Lock libraries ignore the answer |
| Fail the pragma | Many programs set `DELETE` or `MEMORY` by habit |
| Borrow the locks of SQLite's own VFS | They are POSIX locks, which the engine drops whenever it closes a descriptor |
| Lock only between connections that have set a mode | On SQLite a reader that set none is excluded too |
| A shared lock on one byte for each role, and a look at the rivals' bytes | Chosen |

I expected three system calls for each read to be a small cost. But the kernel keeps one list of locks for each file, so they run one at a time:

| no mode set | µs for a lone query | queries/s of 16 processes |
|---|--:|--:|
| SQLite's own files (in WAL mode: 3 µs, and 249,000) | 12.3 to 12.7 | 152,000 |
| 0.7.3 | 1.0 to 1.9 | 9.4 to 11.0 million |
| every query locks | 4.1 to 5.2 | 190,000 |
| a lone query looks once a millisecond for a connection with a rollback mode (chosen) | 1.3 to 2.2 | 7.2 to 7.8 million |

The last row includes the cost of closing at exit and of the handle that a checkpoint replaces. With `WAL` set, one run had those alone cost 15%. Transactions inside `BEGIN` still lock unless `WAL` is set, since a lock's holder may come before its rival has started.

## Checkpoints

A file is whole only under a closed mark, and that is safe only with no user: another thread may be about to commit. A mark under the exclusive gate has the same fault.
So the VFS closes its handle and opens another, which needs no new step in the protocol, and then reads the header to see whether it worked. With other processes it cannot.

A VFS's answer to a pragma is one text column, so it cannot give SQLite's row of three with "busy". A program that tests `row.busy` or `row[0] == 1` would take the text "1" for success. So the modes that promise a whole file fail, and only the passive one answers "1".

The VFS hears a pragma as it is prepared, so one that was prepared early is made to expire as a transaction ends. Three checkpoints stay unheard [outside SQLite's WAL mode](sqlite-wal-mode.md).
and the first run of a statement whose connection has been idle since it was prepared. SQLite calls no VFS for any of them. The copy is refused when it is opened.

## What was not changed

- **The column of `PRAGMA journal_mode`.** SQLite names the column of a VFS's answer by its value. It says `wal` by itself only if its pager is in that mode, and resets that at each lock. That would take more writes into the private pager, for every connection.
- **The writes into that pager.** A review proposed to refuse in their place. They serve a Wharf file that is attached to a main database in memory or on SQLite, a shared cache, and a build that starts in the exclusive mode.
  In the first two, a pragma that the file never hears can stop SQLite from calling it again, so there is no later call in which to refuse. To refuse at the attachment would end documented uses, so all stay.
- **An import locks out the writers of a file in a rollback mode.** Such a file has no old pages and no list of changed ones, and a journal in memory leaves no trace. A copy in steps starts again at each commit, and one that compares at the end still reads the whole file under the lock. To switch the source to WAL would change its programs' locks.

## Ruby's threads

A bound on the wait for a thread of the same process would have cost Python's and Java's threads their turns, and still frozen Ruby for that long. So the VFS asks Ruby whether the caller has its global lock, and then waits only through a handler that sleeps by itself.
A write of 50 ms beside such a reader took 2 to 5 s, and takes 52 to 55 ms.

## WHARF_SQLITE_STRICT

A compiled-in SQLite calls no symbol that a preload could take, except the C library's. Watching `pwrite` for SQLite's header would miss existing and encrypted files. But every SQLite first locks byte 2³⁰, so the preload refuses that `fcntl`.
It is off by default, since libraries keep SQLite files of their own.
