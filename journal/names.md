# The field's words in place of our own

**The problem.** A review, which a model made, found that a reader needed a glossary of 111 entries, and that four words each meant two or three things: spare, session, epoch and ticket.

**The decision.** One mechanical change renamed the words below in the code, its comments, the planted bugs and the internals' pages. No name that a user sees changed: no call, option, message, file name, recorded error or stored key.
The journal was left as it was, so read older entries with this table.

| before | now |
|---|---|
| spare, of a relay | fallback sender. The program is still `wharf-spare` |
| spare, on a full disk | headroom |
| spare, of a backup; of a header's bytes | restored copy; reserved |
| session, epoch and member, between relays | run, term and peer |
| ticket, for a fresh read | read index |
| resident, usher, deputy, post | flush thread, waker, next flusher, core pin |
| tray, sheaf, sheet | delta buffer, delta run, metadata block |
| piece; a sweep's step | checkpoint step; slice |
| print, twin, lifeline | checksum set, second copy, liveness futex |
| `Aside`, shelf, vigil | `UnpublishedPages`, feed store, watch thread |
| tender, patrol, desk, home | maintenance, background check, admin socket, state directory |
| pager, and `src/pager/` | handle, and `src/handle/` |
| `src/ops/` | its folders `backup/`, `salvage/`, `compact/` and `watch/` |
| `tools/cli/` | `command/` |

**What nearly went wrong.** The keys of etcd's record were made from the names of its fields by a macro, so the rename would have changed a stored format, and every test of one release against itself would have passed. The keys are now written out.
`CheckpointStep` and `DeltaRun` already named other things, which became `SweepSlice` and `ChangedWords`.

**What was left.** The relay's messages and status still say epoch, session and member, since operators' scripts read them. So do the Spin models, and some comments in `cluster/host`, where the engine's meanings stand beside the relays'.
