# The drop-in closes its environments at exit

## The problem

LMDB needs no `mdb_env_close`, and programs such as MapCache never call it. Their rows stayed in the log. A user who purged the cache by deleting `data.mdb` purged nothing, and each purge left another log.
No opener can delete such a log, since a data file that was moved to another disk looks the same ([more](bugs/logs-that-were-set-aside-pile-up.md)).

## Options

None but the last was built.

| option | verdict |
|---|---|
| Close in an ordinary `atexit` handler | Earlier handlers, destructors and other threads may still use the environment |
| Fence committers, and mark the file whole in a live session | It adds a check to every commit and root. And the log must still go, after which a late commit has nowhere to be written |
| **Stop other threads at their next call, after all handlers, and close in the usual way** | Chosen. The engine needs no change |

A handler that a library's destructor registers runs after all destructors. Each call counts itself in one of 64 counters, which costs two atomic additions; that cost was not measured.

The files stay as after a kill if `exit` is called from inside a call, or another thread stays in one for a second. `_exit` and a fatal signal leave them too.
A signal handler that calls `exit` while its own thread is inside `malloc` can now hang, as with any exit handler that allocates.

## The copy of a deleted log stays

Marking a live file whole could have replaced `files/log_copy`. Without that mechanism the copy is still what saves an idle session's commits when a cleaner deletes its log.
