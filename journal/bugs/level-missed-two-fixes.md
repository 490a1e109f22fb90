# Level's sublevels and string keys missed two fixes

**Found by** a model that read those fixes, and reproduced by the tests below.

**How it showed.** Three puts from one buffer to a sublevel's chained batch stored the last value three times. And a put under `'\ud800'` overwrote the key `'\ufffd'`, though the plain interface refuses it.

**Cause.** A sublevel had abstract-level's own batch, which keeps references. And Wharf declared only buffers, so abstract-level converted each string before Wharf could see it.

**Fix.** Sublevels, at any depth, have Wharf's batch. Strings now reach Wharf as they are. A bad bound is refused at the first read, since abstract-level can never close a database once the making of a key iterator has thrown.

**Tests.** `node.abstract_level`, "a chained batch keeps the bytes…" and "a key or a bound with half…". Both were seen to fail without the fix.
