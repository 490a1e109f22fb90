# Level took half of a surrogate pair in the encodings of bytes

**Found by** a tester, which is a model. With the key encoding `buffer` or `view`, two strings that differ in half of a surrogate pair were one key.

**Cause.** Those encodings convert strings before Wharf sees them.

**Fix.** Wharf wraps the two, and converts strings itself. To check every raw key would also refuse sound keys in JSON.

The same tester found that a `prewrite` hook's buffers are read only as its chained batch is written. `abstract-level` keeps those to itself until then, for `classic-level` too, so the manual now says so.

**Test.** "a key or a bound with half of a surrogate pair is refused", in `node_level_test.js`.
