# A commit that an onlooker had called lost could take effect

**Found by** the simulator, with seed 541028507 at commit 698035ee, which has the engine of 0.5.0. Seed 634303922 there has the same cause.

**Cause.** A newcomer took the session's memory, saw that a member vouched for it, and was paused at `open.joining`. That member ordered a commit and died. An onlooker found no lock of a
session, and gave a `Freshness::latest` snapshot without the commit, which is a final answer. Then the newcomer woke, carried the session on, and flushed the commit. In the second seed the member had
closed the file, so the onlooker gave the closed mark's floor as its position, and the newcomer committed below that.

**Fix.** `Membership::has_session` now counts the locks of newcomers too, in the same call as those of vouchers. A newcomer locks its byte before it looks for a voucher, so once that call finds nothing, the session cannot go on.
The price is that an onlooker gets `busy` for a final answer while an open is paused there.

**Not chosen.** A newcomer could vouch first, and look for a member afterwards. But it must then not count another newcomer's lock, and so could neither join nor replace a session that a paused newcomer carries on.

**Test.** `sim.regression.APausedNewcomerKeepsAnOnlookerInDoubt`. Its scenario catches the old code at its first seed.
