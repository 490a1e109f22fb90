# A reader without write access, beside writers

**This is a design. None of it is built.** Today such a reader is refused beside writers, and keeps them out if it came first.

| option | verdict |
|---|---|
| Hand it the shared memory, read-only | A shared lock can prove its right at the door. But every read stores to slots, counters and hot pages. It would wait for paused members, and would need a second way for when it comes first |
| Have a member read for it | That is a server, and a paused member stops it |
| **Follow the files** | Preferred. It already recovers into its own memory. It would drop the lock that keeps writers out, and catch up before each snapshot |

How it would meet each condition:

| condition | way |
|---|---|
| Never stale | Each flusher writes `db-note` before it raises *durable*. A snapshot reads the note, and replays the log that far. With a user's lock but no note, as on a full disk, it gives `busy` |
| A later writer | The in-use mark's number changes before a session's first commit, and is read with the note. The reader then recovers again. Writers never see its memory |
| Its versions are kept | It takes a shared byte lock that means "this position or any later", reads the note, and narrows the lock to the position that it found (`shared/snapshots.h`). A sweep that finds a wide lock keeps every version since. The retention limit bounds what a stranger can pin. Sweeps of a later session, and the last close, must honour such locks too |
| A segment is reused under it | It cannot see the horizon. But each record is sealed with its position, so it must check the whole record that an entry lies in. After a failure it catches up to the newer root, and only then calls that damage |
| A commit in doubt | It cannot flush. If the log has a whole record past the note and a user is attached, it waits for the note to pass that, or gives `busy`. With no user it recovers as today, holding its lock against writers only while it syncs that tail |
| A cluster | A note says *durable*, not *confirmed*, and the reader cannot ask for a round. It gives `busy` for anything but a local read |

The open questions are the cost of replaying a busy log in each such reader, a restore or a truncating compaction beside it, and a reader that is paused during that one sync.
