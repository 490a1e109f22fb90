# Transactions that were open together each kept a large staging buffer

**Found by** a tester (a model): `growth/staging-space-stays`. After 300 transactions of 900 KB had been open at once, and had committed in turn, the files stayed some 300 MB larger.

**Cause.** A buffer belongs to a slot, and is never given back. Each transaction had a slot of its own, and took a new buffer though those before it were done with theirs.

**Fix.** One who needs a buffer of over 128 KiB first trades its own for that of a free slot, which it owns for that moment. As with any inherited buffer, it then waits until the log's head is durable.
A handle keeps an idle lane with such a buffer only if it has under eight idle ones. The script's files now take 25 MB more than after the same commits in turn.

**Not chosen.** Punching out idle buffers. A reader that is late may still copy from one, and on a full tmpfs a read of a hole would end the session.

**Left.** Buffers that were really in use at once stay until the last close.

**Test.** `Checkpoints.TransactionsThatAreOpenTogetherAndCommitInTurnShareTheirStagingSpace`. The simulator reaches `staging.trades`.
