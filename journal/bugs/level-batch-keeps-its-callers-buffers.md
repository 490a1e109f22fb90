# A chained batch of Level kept its caller's buffers

**Found by** an independent tester (a model). Three puts from one buffer stored only the last.

**Cause.** The default chained batch of abstract-level keeps references until `write`.

**Fix.** Wharf's own batch copies each key and value as it is given.

**Test.** `node.abstract_level`, "a chained batch keeps the bytes…".
