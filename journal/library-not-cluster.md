# A library on one host, not a cluster

**The problem.** The job is 48 processes on one host that share a 40 GB file, with no server between them. We also had
up to 1,000 machines to use, which invited the question of whether Wharf should span hosts.

| option | what it would give | why not |
|---|---|---|
| A replicated service | survives the loss of a host | It is a server, which the job rules out. Every read becomes a round trip, where a local one costs about a microsecond. |
| A library over a network file system | no server of ours | Shared memory ends at the host's edge. The index, the head and the announcements would each need a round trip or a lease, and leases need clocks to be safe. |
| One process elected to serve the others | a simple single-writer engine | It is a server under another name. When it is paused everyone waits, and it cannot be fenced: it may wake and write. |
| A library in every process, with shared memory | reads without a system call; no process is special | Chosen. |

None of the first three was built: each fails a stated requirement, whatever its speed.

**What follows.** A "node" is a process, and its failures are death and pauses. The kernel gives us two things that a
cluster never has: an atomic compare-and-swap that all nodes see, and *proof* of death (a file lock that has gone). It does
not give proof that a paused process will stay paused, so the design never acts on a timeout except to redo work. The many
machines are used only to search for bugs. Network file systems are refused at open.
