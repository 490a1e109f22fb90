# Three ways in which a standby stayed out

The [second independent check](standbys-independent-check.md#a-second-check-for-050) left three known issues. Each now has a test with real processes, which failed before its cure.

## An undo on a damaged page

A former primary cannot restore a page that it cannot read, so its relay ended at every start.

| option | verdict |
|---|---|
| Fill the page with zeros, and then begin a copy | No. A reader or a crash in between would find a sound page with the wrong bytes |
| Leave the page, and let the patrol ask for it | No. If the damage was one bad read, the page would keep a commit that was taken back |
| Log the page with a wrong checksum | Not tried. It would spare the copy, but every reader of the log would have to expect it |
| **One record turns the undo into a copy** | Chosen. It costs a copy of every page, and the host counts as an empty disk meanwhile |

A copy that had been set aside leaves out the pages that equal the node's own, so it is discarded first. The node used to end its session by ending its relay, and now sees for itself that its engine has no history.

**Our first form gave a wrong answer,** which the simulator showed within half an hour. A primary that has not yet opened its epoch has confirmed less than its predecessor had shown. Its copy then took a local reader back.
To wait for the opening would stop a cluster that needs this node for it. So the node takes the copy, and its snapshots wait until it has confirmed as much as before.

## A replaced machine that lives on

We guessed that the two machines kept taking each other's link. That was so only where they dial. Where the primary dials, it kept its link to the old machine, and the new one never had the link that a session needs.
A link that shows the newest session now never makes way, one that stays behind it times out, and one to an old address is closed. The address alone would not do, since a new machine often inherits it.

## A spare that is paused before its exec

Until then a child has all of its parent's descriptors, so another kind of lock would still have left it the port. A thread now drops them from a table of its own, and then spawns the spare.
`unshare` could do that on any kernel, but containers commonly forbid it. `close_range` needs Linux 5.9, and on an older kernel the old window stays.

## The guide, followed again

Three hosts with etcd, one shared archive and a writer under `wharf cluster run` were set up on 0.5.0, and upgraded to commit 4c5c62fa2 one at a time. Each release led the other, and gave it a first copy.
Then the primary was killed, and a host was replaced at another address. All 8,692 acknowledged rows were on every host, and in a restore from the archive, which had no gap.
