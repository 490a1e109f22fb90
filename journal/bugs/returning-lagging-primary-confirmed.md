# A replaced lagging primary confirmed commits when it returned

Testers, which are models, took this from the docs' own admission. A standby was promoted while the primary was down. The old primary's programs then started before its relay, and confirmed commits that were in no other host's history.

**Cause.** Its files said that it confirms alone, and nothing asked whether that was still so.

**Fix.** A host that remembers standbys has the note `has-standbys`. An open that finds it asks for the session's first round. Until that is answered the gate is shut, and only local reads are given, here and on its standbys.
The relay answers once every remembered standby follows it or shows an earlier epoch, and steps down if one shows a later. One standby is not enough, since it may have missed another's promotion. `promote` answers too.
The database's files and the shared memory keep their layouts.

**Tests.** `ReturningPrimary.*`. Six older tests used a primary in a new session with no relay, which is this very run. Five now keep a handle open, and one promotes the host first.

**Cost.** A host cannot tell a standby that is down from one that was promoted and is cut off. So once all its processes have ended, it waits for its relay and for every standby, or for the operator. Until now it went on.

**What stays.** A primary that is cut off or paused, and keeps its session, confirms while another is promoted: [no host can know](what-no-host-can-know.md). Onlookers, and programs and relays of earlier releases, do not wait.

## Gaps in the first fix

A tester, which is a model, found these. Each test failed without its cure.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| On a full disk, a held primary could not be promoted | The promotion first notes the last epoch | A primary does without that note | `FullDisks.APrimaryIsPromotedAgain*` |
| The drop-in's open hung in spite of local reads | It began a transaction to prepare tables | It puts that off, as on a standby | `python.standby` |
| A primary from 0.7.1 was not held | That release wrote no `has-standbys` | The relay writes it before it opens, so its first start holds running programs too | `ReturningPrimary.WaitsForStandbys*` |
| A promotion with no relay ended all later holds | Only a standby's link put the note back | The next relay does | `ReturningPrimary.APromotionWithNoRelay*` |
| In a sticky folder, other users were not held | Each trusted only a directory of its own | They trust root's, and that of the database's or the folder's owner | `ReturningPrimary.HoldsOtherUsers*` |
| `--etcd` lifted the hold | The host stopped confirming alone, and so released reads | It stays in doubt until the roll call or the quorum | `Founding.AReplacedPrimaryAnswersNothing*` |

`Founding.APrimaryThatWaitsSends*` expected such a read, in a new session with one standby unheard. It now keeps its handle open.

## More ways past the hold

Testers, which are models, showed four more: two failovers in a row, an upgrade, a sticky folder and a lost relay's directory.

**Cause.** The hold needed a note, so whatever lost or hid that note lifted it. And only a primary remembered its peers.

**Fix.** The note counts whoever owns its directory. An outer mark with no note `host` shows a lost directory, which holds too, and the next relay asks all of its `--join`, in a live session as well. A standby remembers its last primary.

**Tests.** `ReturningPrimary.WaitsForThePrimaryThatItReplaced`, `AsksEveryHostThatItMayJoin*`, `HoldsOtherUsers*`, `IsNotHeldIfAnEarlier*` and `DoesNotWaitForAPrimaryBeforeTheLast`.

**Cost.** After a failover, the old primary must return or be removed, or the new one waits at its next restart. A directory that a user cannot enter looks lost, and holds that user until a relay resets its mode.

**Tried and undone.** A tester, which is a model, found the faults of the last two.

| attempt | what went wrong |
|---|---|
| Hold every lagging primary that lacks a note, with no trace of a relay | Stored files of earlier releases gave `busy`, though a crashed database is promised to need only its log |
| Hold wherever a relay's directory lacks a note `has-no-standbys` | No earlier release wrote it. One read stopped the running writers of a lone primary, and the survivor of a failover was held at every start |
| A standby remembers every primary | It is not told of a removal, so a retired host held a later primary |

A tester (a model) also found that a standby whose disk was full as it began to follow never noted its primary, and so was not held later. `Observer::look` counted a note as written before it was.
A note that fails is now tried again each second, on a primary too. The first fix gave up once the link had ended, which another tester found. `ReturningPrimary.IsNotedLaterIfTheNotesCouldNotBeWrittenAtFirst` shows it.

These stay, with scripts in `tests/known_issues/standbys`:

| script | why |
|---|---|
| `moved-primary-is-not-held` | See above. A relay with no `--join` has nobody to ask either |
| `primary-is-not-held-before-its-next-relay` | A promotion with no relay is the only way to run without one. The host then sees what a cut-off primary sees. And only the relay's user can tell a directory of 0.7.1 with standbys from one of 0.7.2 with none |
| `lost-directory-holds-again-and-remove-fails` | A tester, which is a model, found this stop, which the fix caused. `forgot-standbys` outlives a promotion, the status shows it only while the session is held, and `remove` knows only names. The status no longer advises that |
| `promoted-host-is-not-held-for-a-stranger` | To wait for all of `--join` at each restart would make `remove` useless |
| `full-primary-never-notes-its-standby` | A note that cannot be stored is only in the relay's memory, and ends with it. A standby's note of its primary is lost in the same way. To refuse the link until the note is stored was not tried |
| `removed-standby-is-noted-again` | A tester, which is a model, found this stop, which the retry caused. A note that has yet to be stored outlives its link, and `remove` does not tell the relay. The retry stays, since the bug that it cures confirms stray commits |
| `onlooker-of-a-replaced-primary-gives-old-rows` | An onlooker cannot see whether the roll call is over. To refuse always would shut it out of sound primaries |
