# Lesser bugs of clusters that stay open

Testers, which are models, and the simulator found these. The cures below were weighed by reading, and only the last was built.

**An increment stores every page after a host's restart.** A node keeps no list of its sessions' positions. One outside the pages can be put back by itself, and an increment would then leave out changed pages.

**A paused standby does not come back while etcd is down.** A node that has lost all its links may be a restored machine, which has forgotten a promise. Only etcd can tell it the newest epoch.
One cure was built as a trial: after etcd has failed, such a standby keeps its session, trusts its new links and stops being sure. The protocol's simulator reported nothing in 100 s, but nothing shows that it reached that path.
It was not kept. By reading, a restored standby would then acknowledge a replaced primary, which would confirm commits. A safe cure must get the newest promise from all the other voters, and needs the model changed first.
