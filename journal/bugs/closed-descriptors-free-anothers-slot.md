# A handle whose descriptors were closed freed another's slot

Found by a tester, which is a model.

- **Seen:** on an overlay, a program closed all its descriptors and then its handle. Two healthy writers hung, and a reader got `corrupt`. Under 0.2.0 an acknowledged commit was lost once.
- **Cause:** an overlay's mappings keep no lock, so the handle passed for dead and its slot was taken. It then cleared that slot, and a third process took it too.
- **Fix:** a snapshot's start and end, and a slot's release, first see that the slot is still ours. A commit already checks the files before it stages anything.
- **Cost:** two loads for each snapshot.
- **Test:** `PagerTest.ALaneWhoseSlotWasTakenStoresNothingMoreInIt`.

That left a handle that is paused between its look and its store. Wherever there is `/proc`, a mapping of the session's memory keeps its lock, so nobody takes its slots.
Without `/proc`, it now also sees that its descriptor is still open, and otherwise stores nothing. That costs such a handle two more system calls for each snapshot.
`Place.OnAnOverlayAHandleWhoseDescriptorsWereClosedStoresToItsSlotOnlyIfItStillLooksAlive` shows both.

That left an overlay with no `/proc` and no thread at the door, where one thread closes the descriptors while another is between that look and its store. No look can cure that, so the lock must last:

| the handle | now | test |
|---|---|---|
| uses no socket | Nobody else has its description of the memory, and its mapping keeps that. So it locks its byte there too, where 0.7.0 also looks | `Place.OnAnOverlayWithNoProcAndNoSocketAHandleWhoseDescriptorsWereClosedKeepsItsSlots` |
| should use the socket, but could not get one | A tester, which is a model, found it refused. It now gives up the socket for good, and does as above | `Place.OnAnOverlayWithNoProcAFilterMayRefuseSockets` |
| uses the socket, but has no thread with descriptors of its own | All members share that description, so a lock in it shows nothing. The open is refused, and names the cures | `Place.OnAnOverlayAnOpenIsRefusedIfNothingButItsDescriptorsWouldKeepItsLocks` |

That refusal is the cost. As with `/proc`, the lock is secured at the end of the open, before any transaction.

The same tester found that wider buffers for deferred commits ([bugs/slow-updates-starve.md](slow-updates-starve.md)) could fill a small disk with `db-shm`. They are now widened only while all
buffers together are under an eighth of the log's cap.

It also found [bugs/read-only-disk-refuses-an-unfinished-flush.md](read-only-disk-refuses-an-unfinished-flush.md).
