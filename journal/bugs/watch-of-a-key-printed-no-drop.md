# `wharf watch` of one key printed no line for a dropped table

**Found by** a tester, which is a model, in plain use. The command failed with an error about a table's id.

**Cause.** It reads the key's newest value for the line, and that read gave `not_found`.

**Fix.** A dropped table counts as an absent row there.

**Test.** `command.status`.
