# Three restores gave a database more readers than they should

Independent testers (models) found the last two. The first was a known issue.

| how it showed | cause | fix |
|---|---|---|
| A restore to `db-journal` lost the rights of the private empty file that an open of `db` had set aside | Only a new database looked for that file | Every output does |
| A base of mode 0600 gave a database of 0644 | An archive's restore took only its last object's rights | It takes what the base and all its log's objects allow |
| What was decrypted from a folder had the mode of the ciphertext | The same | With a key, the result is private |

**Cost.** A restore from a folder opens each object of the log once more.

**Tests.** `ARestoredDatabaseIsAsPrivateAsItsEmptyFileThatWasSetAside`, `ARestoreIsAsPrivateAsItsBaseThoughTheLogIsNot` and `WhatIsDecryptedIsPrivateWhateverTheObjectsModes`.
