# A local read called the process's own commit in doubt absent

A tester, which is a model, found it under load on five voters. 0.7.2 has it.

**Seen.** On a quorum's primary, a handle with `local_reads` got `outcome_unknown`. Its next snapshot lacked the commit, which took effect later. A program that followed the guide paid twice.

**Cause.** `Engine::begin_confirmed` settles nothing on a node that awaits its relay, so that local reads work while it is cut off.

**Fix.** The process remembers its last position in doubt for each database. Until that is plainly confirmed, a snapshot that is local only by the option begins as one without the option does.
A commit that was undone may come back from another host, so that takes a round too, once for each handle. `Freshness::local()`, and the doubts of other processes, wait for nothing new.

**Tests.** `NodesInDoubt.*`. `Nodes.AWriterWaitsForTheQuorumAndNeverFallsBack` had expected the wrong answer, and now asks for a local snapshot by name.

**Cost.** Such a process's plain reads give `busy` while its host is cut off. So may a handle's first after the doubt, if that commit was undone or the log has been rewritten since.
Databases share 1,021 words by their ids. Two that meet in one can only cause a needless round.

**What failed.** One word for all databases made a doubt in one stop reads of another.

**Still open,** and new with this fix. Another tester, also a model, showed that the round for an undone commit outlasts the doubt. Each handle keeps its own count of settled doubts, so a new one gives `busy` on a host that is cut off, though the process learnt the outcome long before.
To clear the process's word after the round would cure it, if the word named its database. That was not tried. The script is `standbys/local-reads-are-busy-after-an-undone-doubt`.
