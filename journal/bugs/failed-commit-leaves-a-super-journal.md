# A failed commit over two files leaves its super-journal

A tester, which is a model, saw the files. **It is open,** and no fix was built.

By reading: SQLite deletes a super-journal as it rolls back a journal that names it, and none of ours does.
To delete it when our commit fails is unsafe, since a plain file's hot journal would then count as committed.
Our journal could instead show the name for as long as that file exists.
