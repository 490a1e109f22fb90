# In Node, keys that differed in half of a surrogate pair were one key

**Found by** an independent tester (a model). A put under one overwrote the other.

**Cause.** Node's conversion to UTF-8 gives every such half as U+FFFD.

**Fix.** Such a key or bound is a `TypeError`, as a record's text is. Values are converted as `Buffer.from` does, since nothing is overwritten through them.

**Test.** `node.api`, "a key or a bound with half of a surrogate pair is refused".
