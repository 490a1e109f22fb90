# An archiver filled its place and stayed stopped

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** Failed bases left their parts, and a full place was never pruned. A base whose hold was not stored could be pruned and still be called whole.

**Cause.** Nothing tidied up after a base, only an archiver whose round had succeeded pruned, and a hold that was never stored did not count as lapsed.

**Fix.** A failed base removes its parts, an archiver also prunes after `no_space`, and a base without a hold fails.

**Test.** Only the tester's scripts, which pass now.

**Cost.** None in ordinary work.
