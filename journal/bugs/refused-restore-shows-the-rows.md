# A refused restore showed its rows to the target's users

**Found by** a tester (a model). Root restored a private backup, with no `--replace`, to a name that was taken. It was refused, but only after every row had been written to
`NAME.wharf-partial`, which had the refused target's owner and rights.

**Cause.** The rights were chosen at the first header, and the target was judged after the last page.

**Fix.** The target is also judged at the first header, before the file is made. No later increment can lift an objection, unless the target is an unused restore of the same
database. That one is still judged at the end, so its users can see an older backup of their own database. A backup and a salvage judge their targets first, and never take
rights from them.

**Cost.** A few more reads of the target's header. Nothing is refused that was not before: it only happens sooner.

**Test.** `Output.ARestoreThatIsRefusedWritesNoRows`.
