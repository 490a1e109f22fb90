# A daemon's close left the log in silence

**Found by** a tester (a model): `daemons-close-leaves-the-log-in-silence`. A program opened, committed, called `daemon(3)` and closed before any other call. The close succeeded,
and the main file alone was refused.

**Cause.** Closing an inherited handle did nothing, on the assumption that the parent would close. It had called `_exit`.

**Fix.** If the opener is no longer this process's parent, and there is a log, the last copy of the handle attaches and then closes like any other. So the locks decide who is last.
If it cannot attach, `close` says that the log stays. The destructor does the same, in silence.

The parent's id only spares ordinary workers: to attach in each would cost time, and fail in those that have given up their rights. While the parent lives, the child's close is not
the last one, even if the parent goes on to end without closing.

**Three more, from another tester:**

| how it showed | cause | fix | test |
|---|---|---|---|
| The close was silent and left the log, just after `getppid` had changed | Linux gives a child away before the parent's locks go, so the parent passed for a user | The close waits up to a second for the opener's own lock to go | `DaemonsClose.WaitsForTheLocksOfAParentThatIsStillDying` |
| The close succeeded, and up to all of 300 deferred commits were gone | The child's engine knew nothing of them | It asks about the opener's last one as `wait` does, whether or not the child has used the handle | `DaemonsClose.ReportsDeferredCommitsThatTheParentTookWithIt` |
| A grandchild's close failed beside a live opener | Any other parent was taken for the opener's end | It still attaches if it can, and reports no failure while the opener runs | `LastClose.IsLeftToTheOpenerByAGrandchildThatCannotAttach` |

Whether the opener runs is judged by its id. If that has been used again, or is of another namespace, the close still attaches, but neither waits nor reports.

**Left, with no fix possible:** a child that closes while its parent lives, which then leaves by `_exit` (`everyday/child-closes-before-its-parent-exits`). Until that close returns, all is exactly as for any worker's, which must succeed.
Nor may it mark the file closed, since the parent may be in a commit. Having used the handle changes nothing. It is the parent that ends without a close, as in a crash, and the next open recovers.

**Tests.** `DaemonsClose.*`, and `LastClose.IsLeftToTheParentByAChildThatNeverUsedTheHandle`, which passed before too.

## In a chroot, and after a second fork

**Found by** a tester, which is a model. The close succeeded over lost deferred commits in 19 of 20 tries, and was silent about a log that it could not reach.

**Cause.** With no `/proc`, the unknown process namespace was taken for another one, so the parent never counted as ended. And only the nearest ancestor that had used the handle was asked for its deferred commits.

**Fix.** An unknown namespace counts as the same, unless the process sees no parent. Every ancestor is asked, up to the first that lives. It costs a forked child's close one more look at `/proc` for each.

**Tests.** `DaemonsLostCommit.*`.

## A confirmed commit was doubted

**Found by** the same tester. An orphan that could not attach gave `outcome_unknown` for a deferred commit that `wait` had confirmed before the fork, since the child cannot see how far the log is durable.

**Fix.** `wait`, `poll` and, as the next tester found to be needed, a plain commit keep the highest position that they have confirmed in the handle's own memory, at the cost of one atomic store (`DaemonsClose.DoubtsNoCommitThatItsParentHadConfirmed`).

**Left.** A daemon that is out of descriptors at its close, and whose parent has ended but has not been reaped, takes that parent for running, and is silent. That falls under `everyday/child-closes-before-its-parent-exits`.
