# Node fulfilled an update that was rolled back

A model found this as a tester of 0.6.0.

`napi_make_callback` also throws what a queued tick throws, which passed for the body's failure. JavaScript now reports the body's end by a native call, which is the cost. Test: `node.api`.

The tests were seen to fail without the fix.
