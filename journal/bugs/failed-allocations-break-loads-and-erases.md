# Failed allocations broke a load and half-applied an erase

A model found this as a tester of 0.6.0.

A tree that could not be begun discarded the queue of the whole load, and removing a leaf's last row allocated. Neither does so now, at no cost. Tests: `Allocation.ASwitchOfTables…` and `Allocation.RemovingATransactionsOwnRows…`.

The same tester read that a cursor could store half of the gap that it remembers, so that a later seek skipped a row. The gap is now made whole before it is stored. Test: `Allocation.ASeekThatFails…`.

The tests were seen to fail without the fix.
