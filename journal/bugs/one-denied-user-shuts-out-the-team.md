# An entry for one user shut out a whole group

**Found by** a tester (a model). All could write a database but one user, who could only read. Those who shared the first opener's group were refused.

**Cause.** A side file that cannot take the main file's group gave its own group the least of all entries, also of named users'. But those are copied, and come first.

**Fix.** Only the groups' and others' entries count. Where a named entry cannot be stored, `drop_entry` still narrows the wider ones.

**Cost.** By the code, an older release takes such a side file for too open, and cannot commit beside it unless it may change its rights.

**Test.** `PlantedInTeamsDirectory.AnEntryForOneUserShutsOutNoOther`.
