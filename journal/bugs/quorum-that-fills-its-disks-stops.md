# A quorum that filled its disks stopped

**Found by** a tester, which is a model, on the code of release 0.7.1.

**How it showed.** Plain inserts filled the hosts' disks. In 5 of 9 runs no host then answered a read or took an erase, and there were two or three elections a second until the disks were enlarged. No row was lost.

**Cause.** The primary ordered a commit that its standbys had no room for. They dropped their links, it won the next election with the longest log, and sent the same commit. No epoch opened.

**Fix.** Each relay tells its peers how many pages it has room for, less a margin for its log. The primary's writers get `no_space` for pages past what a majority has. An erase may go a little further, and a standby may use its reserve for a commit that is not yet confirmed. Who votes, and what is confirmed or taken back, has not changed, so neither has the model.

**Test.** `FullDisks.AQuorumRefusesToOutgrowMostVotersAndGoesOn`, which needs the right to mount. The simulator sets no such limit.

**Cost.** A database stops growing about 15 MB sooner. There is a new message, `Capacity`, which older relays are not sent, and a word in what was padding of the shared memory. Older writers pass over that word. A quorum's relay asks for its files' sizes and the free space up to 200 times a second.

**Still open:** `standbys/sudden-full-disks-stop-a-quorum`. The room is counted and not allocated, so another program can take it while commits are on their way. No cure was tried. To allocate it ahead would cost every standby that space, and bound the commits in flight. To take the commits back, an election would have to know that no majority ever had them, which a restarted voter cannot tell.
