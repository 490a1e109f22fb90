# Where the documents of 0.6 were untrue, or disagreed

Models that did not write the code listed these places in 0.6.0. Another model settled them for 0.7, by reading the pages and the code. [An earlier list](promises-against-the-brief.md) covers 0.2.

## The code was wrong, and was changed

| the place | now |
|---|---|
| A plain snapshot on a lagging standby, or on an old disk, was old without limit | [It asks the primary, or gives `busy`](bugs/stale-answers-on-a-replaced-host.md) |
| An onlooker's latest snapshot was called final, and was stale after a demotion | The same fix |
| An empty disk, or a folder from before the quorum, answered. One voter confirmed alone. `init` chose lagging standbys by default | [None does](bugs/hosts-answer-and-confirm-alone.md) |
| Node and asyncio waited for a quorum without limit | They end at the timeout. A stalled disk is waited out, as by every call |
| A restore "gives the moment that you asked for, or fails" | [True](bugs/restore-gave-another-history.md) |
| Another host "refuses" an increment, or "stores every page" | It stores every page, and [no longer lacks commits](bugs/increment-after-leave-lacks-commits.md) |
| A deleted log stopped commits, or was copied back | It has a second name, and commits fail only until it has the first again |
| A failed definition of records had "changed nothing" | [It leaves no index or expiry](bugs/failed-definition-stays-in-force.md). Its columns stay, since other programs may have filled them while the index was built. The header now says so |

## The code was right, and a page was reworded

| the place | what is so |
|---|---|
| A snapshot holds up writers if "its user cannot write the files"; an onlooker cannot "hold up anything" | Only `compact` waits for an onlooker |
| An upgrade waits for a read-only handle, which "keeps nobody out" | Only while that handle is being opened |
| A restore is `busy` while its target is open "anywhere" | Onlookers do not count, or any reader could block it |
| A snapshot waits only for a commit in doubt | Also for `Sees::ordered_for_all`, and for other hosts |
| Three lists of the causes of `outcome_unknown` | The two that claim to be whole are the same |
| The last close "reports why it could not" | `close` does. A destructor cannot |
| `update` "holds up nobody who writes other keys" | Priority and catching up can, for a bounded time |
| Seven threads for a handle, or eight | The code has ten, and two for each notifier |
| The changelog's steps went from 8 to 10 | One was withdrawn with its change, and none is missing |
| What a quorum shows "is never taken back", but `local()` can show less | No commit is undone |
| With no standbys, commits "fail with `busy`" | Those under way give `outcome_unknown` |
| A write on a standby fails, or waits 2 s | It waits just after a demotion, and then fails |
| SQLite's readers and writer "never wait for each other" | A plain `BEGIN` takes a turn, so that it is not refused later |
| Node's loop "never waits" | That is so of commits. A snapshot can wait |
| The C API lacks only two calls | The page lists the rest |
| A lock of the whole file "collides", "hangs" or gives `busy` | The locker waits for Wharf, and Wharf's open waits for a locker only until its timeout |
| LMDB's programs run "unchanged" | The README points to what is refused |
| A log that begins anew "gets a new digest" | Two copies at one commit can get the same |
| `confirmed()` "equals *durable*" | Only on a lone database |
| The journal counts nine losses | There were ten |

## Less than the requirements, by a choice that stands

| the place | why |
|---|---|
| A recovery may hold commits that never returned | A process can die between its flush and its return |
| One and a half timeouts, and `outcome_unknown` | An ordered commit cannot be refused |
| A long reader can expire | The alternative is growth without bound |
| Expiry changes what an open snapshot finds | A session that has expired must not be found by a long reader. The promises now name it |
| Lagging standbys lose what had not reached them | The operator must now ask for that kind |
| Rates, and runs of at most 125 s | Each page gives what was measured |

## Bugs, which no rewording settles

The README's known issues have those of these that are still open.

- A dead holder that is not noticed within 2 s, and a paused first opener or lone closer. The README's first lines claimed no exception, and now link to them.
- A quorum of three stops if one host dies just as another restarts.
- A virtual machine that is rolled back can give out a ticket twice.
- A local snapshot can show less after a crash.
- A child's close before its parent's `_exit` leaves the log, and tells nobody.
- A torn copy of a 0.1.0 file can pass the upgrade.

## Exceptions that were added after a failure

The same models found 25 sentences that excused a failure.

| the exception | verdict |
|---|---|
| A copy that the disk failed to store is found only later | Rewritten, since [an open now stores it](bugs/page-cache-passes-for-the-disk.md) |
| ext4 with no journal loses a file as it grows, or others are deleted | Narrowed to [what is left](bugs/no-journal-loses-a-block-of-extents.md) |
| Never put back a folder from before the quorum; a `chmod` can be 10 s late; the system's authorities are trusted beside `AWS_CA_BUNDLE`; queued requests can keep an open out | Gone with their bugs |
| Restored machines (two); an onlooker's commit that vanishes (two); damage to both copies of the last flush; a write under way in a file that is copied over; a paused first opener; paused holders of the reserve; the small limits that were moved from the known issues; a backup beside damage; erased rows in the kept log; an increment on a cluster's host | Their bugs were open when this was checked, so they stay |
| An onlooker is a moment ahead; a slow link; a commit in doubt on another host; a position is no ticket; `cluster run` is no lock; a former primary with a damaged page; a new standby's gap; a program that changes its user; the log of a deleted SQLite file; a torn first write of a log | They describe behaviour that is meant |
