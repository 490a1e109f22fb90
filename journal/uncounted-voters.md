# Uncounted voters: three sound hosts of four go on

## The problem

Four hosts commit on three, and elect on three sure reports, so that the two quorums share two hosts and outvote one that was [restored unnoticed](limits.md). With one host dead, a restart of the primary's relay left two sure reports, and commits stopped until the dead host came back.
Three hosts drop a dead voter. Four cannot, since two of the other three would then be a quorum.

## The options

| option | outcome |
|---|---|
| Two sure reports elect, as before 0.8 | `counting.pml` loses a commit (`HALF_ELECTS`) |
| Two sure reports and a third log | It was [built twice and taken back](lesser-bugs-of-clusters.md#the-cure-for-four-hosts-was-taken-back). The model now shows why: it loses a commit if one host is restored and another has an old disk (`UNSURE_LOG_MAKES_UP`) |
| Drop the voter, and commit on three of three | The record cannot tell a dropped host from one that is joining, for which two of three must do |
| Note in etcd that the voter is not counted | That needs a new format of the record, which 0.9.0 refuses. It would be written just when a host is away for its upgrade |
| **The primary tells the other voters** | Chosen. The record is unchanged, and 0.9.0 is not sent the message |

## The rule

A term has a fixed set of *uncounted* voters, which its primary chooses as it takes office. It and its fallback sender count no answer of theirs, and the quorum stays as large. So every commit, the term's first too, is on all three others, and any two of those share two hosts with it.

The set never changes within a term. So what a voter has heard of it is true for good, even if that voter is restored, and needs no place in etcd or on a disk. One that has missed it waits for three reports, as before.
The primary calls an election to change the set, after the same 5 s as for dropping a voter, and once the host is back. Its successor keeps out those that still do not answer, so restarts may follow each other at once.

## Its cost

- A death and a return now cost an election each, as they do among three hosts.
- While etcd is down, a host that has come back stays uncounted, so the loss of another then stops commits. That too is as among three.
- Within 5 s of the death, a restart of the primary's relay still waits for the dead host.

## Checks

`counting.pml` holds for four voters with one restored and another on an old disk (277,000 states), and for six with one restored (22 million). It loses a commit if an uncounted voter confirms or elects.
Three planted mistakes are caught by `ThreeOfFour.*` and `Record.*`. In 13,500 seeds of the cluster's simulator, 617 terms left a voter uncounted. That simulator restores no host unnoticed, so only the model checks the second shared host.
