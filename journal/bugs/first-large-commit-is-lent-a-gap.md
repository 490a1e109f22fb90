# Open: a session's first large transaction is refused among free pages

**Found by** a tester, which is a model. A long erase had freed 130 MB of a nearly full disk, and the next session's transaction of 23 MB gave `no_space`. A second try worked.
Its script first showed [a queued erase](queued-drop-makes-no-room.md). With that cured it was still refused in about half of its runs.

**Cause.** A refused large transaction leaves a gap: free pages with no room behind them. Commits pass over gaps only once one of them has been refused room in this session.
Until then a large transaction can be lent those pages, and it cannot change them once it has begun to build. We saw the refusal come as the pages were written, and the script below fails only if there is a gap.

**It is open,** as `storage/first-large-commit-is-lent-a-gap`, which fails on 0.9.1 too. The tester's control, which has no queued erase, was refused in none of 48 runs on 0.9.1,
and in 6 of 54 since [inserts leave the last pages](long-erases-were-refused-on-a-full-disk.md). Why it became likelier was not traced.

**A cure to try.** Let a loan pass over gaps whenever the disk is nearly full. To do so on any disk would look up each lent page's group inside the turn.
