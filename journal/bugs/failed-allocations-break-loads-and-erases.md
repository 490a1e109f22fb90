# Failed allocations broke a load and half-applied an erase

A model found this as a tester of 0.6.0.

A tree that could not be begun discarded the queue of the whole load, and removing a leaf's last row allocated. Neither does so now, at no cost. Tests: `Allocation.ASwitchOfTables…` and `Allocation.RemovingATransactionsOwnRows…`.

The tests were seen to fail without the fix.
