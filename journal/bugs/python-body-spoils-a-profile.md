# A program that called `update` could not save its profile

**Found by** an independent tester (a model), before the release. `cProfile` failed with "unmarshallable object".

**Cause.** The file name that marks a body's frame was of a subclass of `str`.

**Fix.** It is a plain string, stored in the code object directly. It costs nothing.

**Test.** `python.slips`, `test_a_profile_of_a_body_can_be_saved`.
