# A watch from a batch's ticket reported that ticket's own change

**Found by** a tester, which is a model, in plain use. A watch from the last ticket but one of `update_many` gave `certain` for that member's own put.

**Cause.** A step of a batch is one record, with its last member's number. A record numbered one above the ticket was taken to begin just after it.

**Fix.** A watch starts at a record only if the record before it, of any kind, has the ticket's number. Otherwise it gives `possible`.

**What stays.** A ticket inside a step gives `possible` although nothing may have changed since, and the tester's script still objects to that. The record holds the pages of the whole step, so starting after it would miss a later member's change.

**Test.** `Batches.AWatcherIsNeverCertainOfItsOwnTicketsChange`.

**Still open.** The false `possible` is a weaker answer than a loop of `update_deferred` gets. `everyday/batch-ticket-gives-a-false-alarm` is expected to fail.
