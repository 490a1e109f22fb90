# Sockets, mappings and libraries against their manuals

[system-calls.md](system-calls.md) is a reading of 0.2. Since then Wharf has gained the door, direct writes, a relay, an archive and two
bindings. A model that wrote none of that read its calls before 0.6.0, and asked of each what the manual allows and what Wharf then does.
It read `src/platform/linux`, `bindings/sqlite`, `bindings/node`, `wharf sql`, `import` and `export`, and those files of
`cluster/{net,host,archive}` that call the system or a library of the table.

## The manuals that were opened

Most were opened at the passage that matters. A call of the table that is not named here was judged from memory.

| source | pages |
|---|---|
| man-pages 6.03 | `accept`, `clone`, `close_range`, `cmsg`, `epoll_ctl`, `fcntl` (seals), `fsync`, `get_robust_list`, `io_destroy`, `io_getevents`, `mmap`, `mremap`, `prctl`, `setfsuid`, `unix` |
| OpenSSL 3.0 | `SSL_get_error`, `SSL_write`, `SSL_CTX_set_read_ahead` |
| libcurl 7.88 | `curl_global_init`, `curl_easy_init`, `curl_multi_poll`, `curl_multi_remove_handle`, `curl_url_get`, and the options `AWS_SIGV4`, `CAPATH`, `DNS_CACHE_TIMEOUT`, `HEADERFUNCTION`, `LOW_SPEED_TIME`, `NOSIGNAL`, `QUICK_EXIT`, `RESOLVE`, `RESOLVER_START_FUNCTION`, `TIMEOUT_MS` |
| SQLite 3.40 | `sqlite3_vfs`, `sqlite3_io_methods`, the file controls, virtual tables, `stmt_readonly`, `column_blob`, `vtab_in_first`, `PRAGMA encoding` |
| Node-API of Node 18 | asynchronous work, cleanup hooks, `napi_make_callback`, errors and exceptions |
| zstd 1.5.4, pugixml 1.13 | `ZSTD_decompress`; the results of parsing |
| etcd | excerpts of "API guarantees", "Maintenance" and "Disaster recovery" |
| S3 | excerpts of the list of error codes and of the consistency model, partly from mirrors. They did not reach `ExpiredToken`, `TokenRefreshRequired`, `IncompleteBody` or `RequestTimeTooSkewed` |

## The calls

Numbers refer to the mismatches that were fixed, and letters to those that stay.

| call | the manual allows | Wharf | |
|---|---|---|---|
| `sendmsg` with descriptors | `EAGAIN`; `ETOOMANYREFS` once a user has more in queues than `RLIMIT_NOFILE` | waits for room; asks again; joins through `/proc` | 1, a |
| `recvmsg` | `MSG_CTRUNC`; padding has room for one more descriptor | reports it; its room is even | |
| `epoll`, `timerfd` | several exclusive waiters may wake; a time of 0 disarms | reads without waiting; adds a nanosecond | |
| `close_range` | `ENOSYS`, `ENOMEM` | shares the program's table | |
| `memfd_create`, seals | a filter refuses it; a file that is not sealed may shrink | names the call; checks the seal of what it is given | |
| `set_robust_list`, `mremap` of size 0 | a list is a thread's, and only 2,048 entries are read; only a shared mapping can be doubled | a thread for 1,500 words; a word stays untied on failure | |
| `io_submit`, `io_getevents`, `O_DIRECT` | fewer submitted; short results; `EINTR`; a child has no context; alignment | checks each; counts forks; aligns to the block | |
| a store to the note's mapping | `SIGBUS`; the file's time may lag | guards it, and repeats it as a write; uses only the time of birth | |
| mappings made on demand | `ENOMEM` at any time | reads go on with `pread`; for shared memory it is an error that names the limit | |
| `clone` for `chown` | with no signal at its end, the wait needs `__WALL`; failure | passes that; an access list serves | |
| `fsync` | a new or removed name needs its directory synced | | 4 |
| `execve` | an ignored signal stays ignored | | 5 |
| `PR_SET_PDEATHSIG` | the parent is a thread; a change of user clears it | | b |
| `accept4`, `connect` | pending network errors; `EMFILE` | logs it, and rests for a heartbeat | |
| `getaddrinfo` | it cannot be interrupted | a detached thread; keeps the last answer | 2 |
| `SSL_read_ex`, `SSL_write_ex` | either may want either direction; stale errors; read-ahead hides input from `poll`; `SIGPIPE` | tracks both; clears first; reads until nothing is left; ignores the signal | c |
| `curl_easy_init` | without `curl_global_init` it may be lethal among threads | that has been thread-safe since 7.84, and the build needs 7.87 | |
| `curl_multi_poll` | it has no bit for a hang-up or an error | on a stream socket Linux sets `POLLIN` with those, and every link asks for that | |
| libcurl's callbacks | no exception may pass | only `bad_alloc` can arise | d |
| `CURLOPT_CAINFO` | the directory of authorities still counts | etcd's client clears it | e |
| etcd's transactions | a timeout leaves the outcome unknown; a full etcd takes no write; a restore takes revisions back | compares the revision, and works each change out afresh; notices an older record | f |
| S3's errors | some pass by themselves | | 3 |
| S3's `PUT` and `DELETE` | one that timed out may land after a later one | only the head is written with differing bytes, and an old head hides nothing | f |
| S3's listing, pugixml | pages; a failed parse leaves part of a tree | follows tokens; checks the result | |
| zstd | errors are returned as sizes | compares with the size in a checksummed header | |
| SQLite's VFS | a short read must give zeros; `xClose` may follow a failed open; `xLock` may repeat a level | gives zeros; clears the methods first; keeps the level | |
| SQLite's virtual tables | `orderByConsumed` must be true; `ATTACH` and some pragmas count as read-only; a blob of text has the database's encoding | SQLite checks every condition again; creates no file | 6 |
| Node-API | no call from a worker thread; an exception may be pending; an environment may end at any time | posts to the loop; checks; has a cleanup hook | |

## Mismatches that were fixed

Each was seen before its fix: 6 at the command line, and the others in their tests.

| | what went wrong | fix |
|---|---|---|
| 1 | **A paused process kept others out.** Every open leaves a request in a paused member's socket, which holds 513 under systemd. Each carried its reply socket twice, to say that it had room for the alarm. That made 1,026 descriptors in flight, against the usual limit of 1,024. No running member of that user could then answer, so another user's open gave `busy`. Root is exempt, and the kernel's own queue holds 11, so no test had met it | a request carries one descriptor, and a byte says how many it has room for. 0.5.0 is still refused with the message about layouts |
| 2 | **A silent name server stopped the relay's loop**, which carries every commit of a quorum, if etcd was given by name. libcurl waits for its look-up whenever a transfer ends early: a request with a timeout of 0.2 s took 20 s. The manual says so only under `QUICK_EXIT` | Wharf looks the name up on a thread, gives libcurl the last answer, and forbids it to look for itself. `QUICK_EXIT` was not tried: it would leave a thread behind for each attempt, and never use a slow answer |
| 3 | An expired token, a wrong clock, a new bucket's redirect, or a credentials file that was empty while it was renewed, failed a request at once. That ends a restore, or an archiver that is starting | those are tried again, and the last credentials serve meanwhile. A redirect's message names the right endpoint |
| 4 | The names of a new key file and of the relay's folder were not synced, nor were removals from that folder. A key file that could not be written stayed, and the next `init` advised using it | they are synced, and that file is removed. The tests watch the calls, and look at what a power cut would leave |
| 5 | A program under `wharf cluster run` ignored `SIGPIPE` and `SIGXFSZ` | it gets the defaults |
| 6 | **A wrong answer.** After `PRAGMA encoding='UTF-16'`, `wharf sql` found no row by its key, and printed UTF-16 | the encoding is fixed before the user's statements, and SQLite then ignores the pragma |

## Left as they are

| | |
|---|---|
| a | Paused processes could hold 513 descriptors each. That is [fixed](bugs/queued-requests-shut-out-other-users.md) |
| b | A spare that is quicker than the thread that started it is killed as that thread ends, and another starts 0.1 s later. A program under `wharf cluster run` that changes its user outlives a killed command. Neither was reproduced |
| c | The manual asks that a blocked write be repeated with the same length, and with no read between. The relay may append to it, and does read. As far as we know OpenSSL refuses only a shorter write, and TLS 1.3 has no renegotiation. Not reading could stop two peers that both write |
| d | `bad_alloc` in a callback would unwind through libcurl. Replies are limited to 1 MiB and 64 MiB |
| e | `AWS_CA_BUNDLE` adds to the system's directory of authorities, and does not replace it. The guide says so |
| f | These were tried once by hand, with three relays and etcd 3.4. With etcd out of space, commits went on, and `switch` quoted etcd's error. With its data put back to before an election, commits went on, `status` said that etcd had lost data, and `promote --accept-loss` kept every row. With an old head put back in a folder's archive, a restore had every commit, before and after pruning. An archiver that starts from such a head uses serials again, which choose between two histories; that case was not tried |

## Errors that `caught` drops

About 60 calls in `src/` ignore what `caught` returns. Nearly all catch a failed read or allocation, which `File` has recorded as `disk.read`, `disk.allocate`
or `disk.full`, or a damaged page, which the page's builder has recorded as `read.damaged`. A second record would double the counts, so none was changed.
They were judged by kind, and only some were read one by one. One that nothing records is the failure to list a directory for leftovers, in `PendingFile`, which has no database to record it in.
