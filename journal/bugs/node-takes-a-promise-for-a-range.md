# Node erased a table for a promise of a range

A model found this as a tester of 0.6.0.

Any object passed for a range or a batch, and counted as an empty one. Ranges must now be plain objects, and batches iterable, at the cost of one check. A second model saw that an instance of a class still passed, so the check now looks at the prototype. Test: `node.api`.

The tests were seen to fail without the fix.
