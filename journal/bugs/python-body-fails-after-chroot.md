# A sound Python body failed after a chroot

**Found by** an independent tester (a model). A body that kept its transaction in `self` raised `ModuleNotFoundError` once the service had confined itself.

**Cause.** The module that looks for unfinished work was imported at its first use.

**Fix.** It is imported with the package.

**Test.** `python.slips`, `test_a_body_that_keeps_its_transaction_imports_nothing`.
