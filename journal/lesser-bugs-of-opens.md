# The lesser bugs of opening, closing and pauses: fixed, moved and left

A model weighed the fifteen rows again for 0.9, from their scripts and their pages in [bugs/](bugs/opens-and-rights-that-stay.md).

## Fixed

| bug | fix |
|---|---|
| The first open after a crash read 128 MiB and dropped the cache | [A sealed claim](fresh-copies.md#the-seal-and-the-marker) |
| An open with a short timeout gave `busy` beside a paused handle that showed no tripwire. It was not listed | The last try goes every way |
| 2,000 writers on few cores could stop for seconds at the start of an overload. It was not listed | [Three cures](crowds-that-wait.md#two-collapses-that-only-a-slower-machine-showed) |

## Only moved

These behave as they did. Their scripts stay, among those of the limits.

| row | why it is no bug | now in |
|---|---|---|
| A paused first opener makes every open give `busy` | The design names this exception | [What a call can wait for](../docs/reference/promises.md#what-a-call-can-wait-for) |
| While all are paused, an open from another user or container gives `busy` | The same | the same |
| A reader can lock the whole main file | It asks for just that, and [the lock may be a salvage's](bugs/opens-and-rights-that-stay.md#a-reader-can-lock-writers-out) | the same |
| A child closes, and its parent then leaves by `_exit` | The parent ended without a close, and the next open recovers | [The API](../docs/reference/api.md) |
| `shutil.copytree` reports an error for the door | It does so for any socket, and copies the rest | [Copying the directory](../docs/guide/containers.md#copying-the-directory) |

## Left

No cure was built for the others. A process that is paused as it shortens the file, and a holder that cannot start a thread, are stops that the design does not name, so they stay listed.
