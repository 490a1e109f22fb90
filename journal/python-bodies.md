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

## What cannot be told from sound code

- **A generator that is dropped before it begins.** `next(chain(first(txn), second(txn)))` drops one, and so does a caller that ignores the rows which a helper returns.
- **A thread, a timer, or a callback that finds the transaction indirectly.** Setting an event or writing a log line queues callbacks too, in Node as well. Such work gets an error when it uses the transaction.
- **An eager task that has already failed.** It has finished, as has a call whose exception the body caught.

A `with` block may span awaits, so the coroutines that its thread makes are not all its own. It is refused only for work that was given its transaction (`given_transactions.h`), or for a new task that has it in a context variable. Nothing shows whether that task will read the variable, and a needless refusal loses nothing. Attributes are not followed, since `self.txn = txn` beside `create_task(self.send_mail())` is common and sound.
