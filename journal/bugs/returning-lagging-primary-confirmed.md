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
