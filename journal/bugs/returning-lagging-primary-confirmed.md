# A replaced lagging primary confirmed commits when it returned

Testers, which are models, took this from the docs' own admission. A standby was promoted while the primary was down. The old primary's programs then started before its relay, and confirmed commits that were in no other host's history.

**Cause.** Its files said that it confirms alone, and nothing asked whether that was still so.

**Fix.** A host that remembers standbys has the note `has-standbys`. An open that finds it asks for the session's first round. Until that is answered the gate is shut, and only local reads are given, here and on its standbys.
The relay answers once every remembered standby follows it or shows an earlier epoch, and steps down if one shows a later. One standby is not enough, since it may have missed another's promotion. `promote` answers too.
The database's files and the shared memory keep their layouts.

**Tests.** `ReturningPrimary.*`. Six older tests used a primary in a new session with no relay, which is this very run. Five now keep a handle open, and one promotes the host first.

**Cost.** A host cannot tell a standby that is down from one that was promoted and is cut off. So once all its processes have ended, it waits for its relay and for every standby, or for the operator. Until now it went on.

**What stays.** A primary that is cut off or paused, and keeps its session, confirms while another is promoted: [no host can know](what-no-host-can-know.md). Onlookers, and programs and relays of earlier releases, do not wait.
Nor does a host that has lost its relay's directory, and none waits for a host that has never been its standby.

These have scripts in `tests/known_issues/standbys`. No cure was tried for them:

- `promoted-standby-is-never-held`: a promoted standby does not remember its former primary. If it did, every restart after a failover would wait for the lost host.
- `primary-is-not-held-before-its-next-relay`: after an upgrade, or a promotion with no relay, there is no note until a relay starts.
- `sticky-folder-skips-the-hold`: a relay's directory of a third user's cannot be told from one that a stranger made to shut users out.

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
