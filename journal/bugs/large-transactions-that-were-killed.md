# Two kinds of large transaction were killed for lack of memory

Found by an independent tester, which is a model, under a control group's limit.

**A body of `update_many`.** Its write set had no file to spill beside, and it runs to its end before it is found too large for a batch. It now spills like any other, so its rows are written to the scratch file twice. A body that has spilled is never batched: my first version let the simulator force a small one to, and ASan showed that the batch kept views of its keys. The test is `Spills.EveryRunOfALargeBodyOfUpdateManySpills`.

**One that could not spill.** A failed spill was passed over while the rows alone fitted the whole limit, so the kernel came before the error. They may now take half. A transaction between those two sizes, on a disk with no room for it, is therefore refused sooner. The test is `confined.a_transaction_that_fits_neither_memory_nor_disk_gets_an_error`.
