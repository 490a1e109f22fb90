# An old copy let a user who was shut out take a later log

**Found by** a tester (a model): `old-copy-gets-anothers-log-from-salvage` and `old-copy-lets-a-shut-out-user-take-the-log`. Bob kept a copy of Alice's database, which she then made
private. In a shared folder that is not sticky he renamed her log beside his copy, and root's salvage, open or join gave him its rows.

**Cause.** The database's id, or the parent's tag in a segment, counted as proof that a log's rows may go to a main file's users. Every older copy has both.

**Fix.** Only the tag that the log's own session drew counts (`shows_tag`). Without it, a salvage grants no more than the log does. A first opener refuses such a log if it is another user's and is
closed to some of the main file's users; a `chown` of the log ends that. A joiner that cannot trust the log by its rights wants the main file's tag in it, or the session's.

**Cost.** A first opener after a crash makes two more calls, and about eight if the owners differ. It then refuses a log as above, until a `chown` or `chmod`.

**Tests.** `PlantedOldCopy.*`, `Planted.NoSessionIsJoinedWithTheLogOfAnotherCopy`.

## The tag was no proof either

Testers (models) got past it in five ways.

| script | how |
|---|---|
| `copy-from-the-same-session-takes-the-log`, `copy-of-a-crashed-database-takes-a-later-log` | Such a copy has a tag that the log shows |
| `roots-backup-takes-the-log-that-an-open-refuses` | A reader that was refused went on alone, without the check |
| `old-copy-joins-anothers-session` | With both side files taken, the joiner asked for no tag |
| `old-copy-of-format-1-takes-a-later-log` | Format 1 had no check |

**Fix.** One rule, which needs no tag: a log is used only if the main file's owner is known to be able to read it (`refuse_log_closed_to_owner`). First openers, lone readers, joiners and format 1 all
apply it. A salvage always grants no more than the log does. Side files name the main file's owner in their lists, so a team's logs pass.

**Cost.** Two calls where the owners are the same, and about twelve otherwise; the usual joiner makes none. If root gives away a crashed private database and not its log, it is refused until the log follows.

The rule at first stopped honest crashes, as a tester (a model) showed: `rootless-containers-crash-is-not-recovered-outside` and `teammates-crash-is-not-recovered-without-access-lists`. So it does not apply where no list
could name the owner: on a file system without lists, to a log of root's or of the main file's group, or if the owner is not mapped, here or where the log was made. A log says the last by the attribute `user.wharf.owner-unmapped`. There only the tag is asked, as before.
An earlier release sets no such attribute, so its container's log is refused outside until a `chown`, and its session is not joined (`older-rootless-container-shuts-out-root`, still open: by its rights that log is just a private one). Tests: `Planted.ALogFromANamespace...`, `Planted.WithNoAccessLists...`, `Planted.TheOwnerRecoversFromALog...`.

**Left at first, and fixed once a log named its main file** (`owners-own-copy-takes-the-log`). If the owner left a more open copy in a shared folder, another user can rename it beside her log. By their rights the two are just what a crashed
database is after a `chmod`. Telling them apart needs a note on the log of which file it serves, which was not built.

**Tests.** `Planted.ALogThatTheMainFilesOwnerCannotRead...`, `Planted.NorIsItsSessionJoined`, `PlantedOldCopy.AReaderDoesNotServeTheLog`, `Upgrade.GivesNobodyTheRows...`.
