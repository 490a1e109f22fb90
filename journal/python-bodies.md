# Knowing which coroutines a Python body made

**The problem.** A body that leaves part of its work to a coroutine commits half. The first guard searched young objects for a coroutine that led to the transaction. It missed one that used a context variable or a global, one that was dropped, and some after a collection.

| option | verdict |
|---|---|
| Follow more references | A global or a context variable is reached from nearly everything, so the caller's coroutines would be refused |
| Refuse every young coroutine | The collector's list has other threads' too, and the caller's after a collection, so sound bodies would fail at random |
| A profile function | Python sends no event as it makes a coroutine |
| Origin tracking alone | It is per thread, but marks an earlier body's coroutines too, and those of asyncio's debug mode. Every update would have to list young objects |
| **Origin tracking, through a frame whose file name is a string of that body's own** | Chosen. It is exact, and the string's reference count shows in one comparison that no such coroutine is alive |
| For dropped ones, wrap `warnings._warn_unawaited_coroutine` | It misses one that had begun |
| **For dropped ones, come before the type's finalizer** | Chosen. It costs each coroutine of the process one look at an attribute as it ends |

Python 3.13 makes the plain file name that a code object is given immortal. The string was first of a subclass of `str`, which `marshal` refuses, so no profile could be saved. It is now a plain copy, stored in the code object after that is made.
The tests of bodies passed on Python 3.10, 3.11, 3.13 and 3.14.

## Finalizers and signal handlers

These run on top of the body's frames, so their coroutines held the mark, and sound bodies were refused at random.

| option | verdict |
|---|---|
| Turn the collector off during a body | It is the whole process's, and a long body would keep its garbage |
| Look for a frame named `__del__` | Kept for a finalizer that a reference count sets off. Alone it misses weak references' callbacks, and `__del__ = close` |
| **Pause the tracking from `gc.callbacks`** | Chosen. It costs each collection two calls of a C function |
| **Look for a frame of an installed signal handler** | Chosen, since Python has no hook around handlers. One that has uninstalled itself still causes a refusal, which loses nothing |

## Work that finds the transaction by a name

A block may span awaits, so the coroutines that its thread makes are not all its own. And `self.txn = txn` beside `create_task(self.send_mail())` is common and sound. So 0.9.0 refused only work that was given the transaction (`given_transactions.h`). Release 0.9.1 answers both questions.

| question | option | verdict |
|---|---|---|
| Who started it | List the tasks as the block begins | It costs each block as much as the loop has tasks |
| | **A token in a context variable** | Chosen. Tasks, their own tasks, callbacks and timers all inherit it, and its reference count shows that there are none. It costs each update or block about 0.5 µs: an empty one takes 1.5 µs, where it took 1.1 |
| Would it use the transaction | Follow every attribute and global | That refuses `send_mail` |
| | **Follow only those that its code names** | Chosen (`wharf/_reach.py`). Python's own modules are not entered, since the loop leads to everything. A name that the work assigns is passed over, since that may be a transaction of its own |
| Was a generator dropped by mistake | Refuse any that has not begun | That refuses `next(chain(first(), second()))` |
| | **Refuse it if the frame is discarding a call's result** | Chosen. That is the slip of calling a generator as a plain function |

A tester then hid the transaction in nine ways, since the search knew containers by a list of exact types, passed over large ones, and entered no special method. It now enters every object of the modules that make containers, iterators and wrappers,
with their subclasses. To enter every object of Python's own would refuse sound work, since a future, a logger or an exception leads to the block's own frame. To enter every special method was wrong too: a class's `__enter__` then excused all work that held it, and a data class's `__repr__` accused all. Only those for calls, items, attributes and iteration are entered, with a class's constructors, and `__enter__` if the work has a `with`. An assignment excuses a name only in work that begins a transaction, and never in a special method.

Three testers in turn found both slips and needless refusals in this search, so expect more of each. The third also showed that a commit walked every task of the loop, at 14 ms beside 10,000. It now looks only at those that were started in a transaction, and at the loop's callbacks and timers.

The first search skipped objects that the collector does not track. Those include a suspended frame, and a dictionary that holds only a transaction. The tests passed on Python 3.10, 3.11 and 3.13.

## Threads and pools

| question | option | verdict |
|---|---|---|
| Who started it | Compare the interpreter's threads before and after | It blames a body for another thread's threads, and misses a pool's |
| | An audit hook | Python has an event for a new thread, but none for `submit` |
| | List the pools' queues at each commit | It costs each commit as much as the pools have calls waiting |
| | **Wrap `Thread.start` and `ThreadPoolExecutor.submit`** | Chosen. They see the token of whoever calls, and an update that starts nothing pays one look in a dictionary |
| What if it has not ended | Refuse at once | A thread that signals an event as its last act is still alive, so sound bodies would fail at random |
| | **Wait a second, and refuse unless it has succeeded** | Chosen. The transaction is still open meanwhile, so it has all of the writes or none |

Importing the pools with the package would double its time, so they are wrapped once the program has imported `concurrent.futures`. A pool is missed in the very body that first imports that.
A tester found that the first version broke every thread under a tracing library that wraps `run` too, and missed a `submit` that had been bound earlier. So `run` stays a method, and the pools' work items are wrapped in the place of `submit`.
To search a thread's frames would find what it has taken from a queue, but a worker keeps its last job in a variable, so sound bodies would be refused.
The wrapper of an item must drop it before it returns, as Python's own does, or a failed job keeps its variables until a collection.
A future that is done is forgotten, so a long transaction that feeds a pool keeps no arguments.

## What is still not refused

- **A generator that is kept for a while, and dropped before it begins.** [That cannot be told from sound code](limits.md#a-python-body-leaves-work-that-never-runs).
- **A queue that a thread reads, a callback of another thread's event loop or of one such as uvloop, or work that finds the transaction by a name that it computes.** Such work gets an error when it uses the transaction.

A block is also refused for any new task that has the transaction in a context variable, even one that never reads it. A needless refusal loses nothing.
