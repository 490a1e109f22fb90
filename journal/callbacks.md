# The application's code in the middle of a call

Bodies, progress callbacks, file objects and signal handlers all run with the engine's frames below them. Reproductions
showed four things that such code does and the engine did not expect. The options not chosen were reasoned about, not built.

## It commits

A helper with its own `update`, called from a body that had read the same key, committed on every rerun and caused the next.

| option | verdict |
|---|---|
| Join the outer transaction | The inner call would return before its commit was durable |
| A flag in the handle | Misses a second handle, and refuses other threads |
| Look for the outer frame on the stack | Exact for fibers, but a greenlet's stack ends in another's stale frames |
| A list for each thread, of the files whose bodies it is in | Chosen: `api/running_body.cpp` |

The list cannot tell a nested call from another fiber's, so it refuses both, unless `Options::current_fiber` names them.
Python sets that from `greenlet`, or gevent programs would fail whenever a body happened to yield. Eight of our own tests
provoked their conflicts by this very slip.

## It switches greenlets

Greenlets share one stack, and copy it out. The binding kept a thread-local chain of pointers into it, and lent the body a
transaction that lay on it. Now the one pointer is set only while the GIL is released, when no switch can happen, and the
transaction is moved into its Python object.

Eight gevent tasks on one counter then stalled for over 30 s: a task waited for the priority of one that was suspended on the
same thread, whose claims doubled each time they ran out. A commit now takes the rank of its thread's eldest claim.

## It forks

The child has no mappings, so unwinding crashed, and destructors removed the parent's unfinished backup. Making every
destructor and `catch` aware of forks would put a rule on all future engine code, and some take mutexes that another thread
may have held at the fork. The binding instead leaves the engine's frames by `longjmp`, which extends the existing rule that
nothing inherited is used or destroyed. The child leaks that call's memory. C and C++ callers, who do not fork unawares,
have a documented rule instead.

## The interpreter exits

Before 3.14, a daemon thread that wants the GIL is ended by `pthread_exit`. Guarding the two calls that were known to run
Python code missed iterators, `__fspath__`, `__index__` and finalizers. So the guard is now in the destructors that need the
GIL, and at the edge of every callback: whichever the unwinding reaches first puts the thread to sleep.
