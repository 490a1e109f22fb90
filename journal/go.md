# Go

**The problem.** A trial wrapped the C calls in the obvious way, and got two wrong answers. In Go, 832 of 64,000 failures read another call's message. In Java, a body that threw committed its first half.

**Messages.** A goroutine may change threads between a call and `wharf_error_message`. A C wrapper for each call could copy the message, but `runtime.LockOSThread` around both does it once for all.

**Contexts.** A goroutine that watches `ctx.Done()` would cost a start and a wake for each call. Instead the library's `interrupted` callback asks `ctx.Err()`, through a variable of the thread, and only during waits.

**Bodies.**

| option | verdict |
|---|---|
| A retry loop in Go, on `begin` and `commit` | It needs no callback, but loses priority, so a large transaction could starve |
| `wharf_update` on a second goroutine, and the body on the caller's | Panics and `Goexit` would be natural, but each run costs two wakes of a thread, and the library could no longer refuse a commit inside a body |
| The body in the callback, with a panic carried around the library's frames | Taken. A runtime fault keeps its first stack in its message |

`Goexit` cannot be stopped, and abandons the library's frames. The thread stays locked so that it ends too, since it is still marked as inside an update.

Go ends a program at 10,000 threads, and each waiting commit holds one. So a handle runs at most 256 updates at once.

**Times,** on tmpfs, with the machine overloaded by other work:

| rows | get | a row of a scan | a commit of one put |
|---|--:|--:|--:|
| 1,000 of 100 bytes | 1.1 µs | 0.7 µs | 28 µs |
| 1,000,000 of 100 bytes | 6.7 µs | 1.0 µs | 52 µs |
| 200 of 1 MiB | 1.9 ms | 1.1 ms | 8.2 ms |

A scan makes one call for each row. Batches would be quicker, but in a transaction they would read past where the loop stops, and miss its own writes.
