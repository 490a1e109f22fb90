# `load` dropped one of a key's values, and a dump overflowed LMDB's map

**Found by** a tester (a model): `drop-in/load-keeps-one-of-two-values` and `way-back-overflows-the-map`.

**Cause.** Only LMDB's text format looked for a second value, and only if its header declared duplicates. A dump gave eight times the file's size as the map, but Wharf stores
what keys share only once.

**Fix.** The loader refuses a key that it has had since the table began, in either format, which costs it a copy of those keys. A table that begins again starts afresh, so that dumps can follow one another.
A dump first adds up its keys' lengths, which costs one more pass over the leaves.

**Test.** `command.peers`.
