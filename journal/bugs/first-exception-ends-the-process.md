# A thread's first exception could end a program that had loaded Wharf by `dlopen`

A model found it by reading, after Wharf's own threads had shown it.

**Cause.** The C library allocates such a thread's state for exceptions at its first use, and exits with 127 if it cannot. That use may be to throw `bad_alloc`.

**Fix.** Every thread now uses that state in its first call, in the one place that Wharf's own threads pass too.

**Test.** `c.a_threads_first_exception_needs_no_memory`, which asks the loader whether the state exists. **Cost.** One test of a flag in each call.

Since 0.9.2 the thread that loads the library gets that state and the library's own storage as it does so, which the same test checks.

**Left.** Any other thread whose very first call comes when no memory is left. Any use of thread-local storage in a loaded library then ends the process. Static storage would avoid that, but there is too little: with two trial libraries that each asked for Wharf's 1,236 bytes, Python could not load the second, as when a program uses the module and the SQLite extension. The script is `admitted/first-call-with-no-memory-ends-the-program`.
A trial allocation before each thread's first call was not built. It would have to stand at every entry of five modules, also those that cannot fail, and another thread could take the memory just after it.
