# A cluster's hosts answered and confirmed alone

Testers, which are models, found these. The tests are in `tests/cluster/one_history_test.cpp`, and that of the restored primary is in
`protocol_test.cpp`. They pass, and were not run without the fixes. The testers' scripts failed before the fixes, and pass with them.

| how it showed | cause | fix and cost |
|---|---|---|
| A new quorum lost a commit with its first host | One voter is a majority | An only voter holds writes, also after `promote` |
| An empty disk, or a refused `init`, gave an empty database that confirmed commits | Nothing marked the name before a greeting | The relay claims the name as it starts |
| A folder from before the quorum answered alone | The only marker was inside it | Copies outside it, for a few failed calls in each open. An image of the whole machine still defeats them |
| An empty member of etcd led to two quorums | One "absent" was believed | `init` makes the record, and absence needs most endpoints |
| `promote` ousted a sound quorum | It refused only a following host | It refuses any linked standby, and first waits 3 s for an election |
| The status pointed to a survivor that lacked a commit | It showed the confirmed commit | It shows the stored one too |
| A returning primary demoted its replacement | A host's own count of epochs misses promotions | Epochs come from the clock, and a new relay yields when in doubt, so both hosts may stop |
| A standby lacked a load's pages | Equal commits were taken for equal pages | Files from before `init` take a whole copy |
| In the model, a restored primary confirmed a lost commit | Its image held an acknowledgement from before its own sync | A round follows each sync, which costs two more messages for each standby. `NO_ROUND_AFTER_SYNC` fails without it. [The model then holds](what-no-host-can-know.md) |
| A removed host joined again | etcd forgot it | The record lists it, and 0.6 cannot read such a record |
| Any user could read etcd's password, or lock the relay's folder | The modes were 0644 and 0755 | The notes are private, the folder is 0711, and URLs are masked |
