# Ctrl-C stored half a value

Found by a tester, which is a model.

- **Seen:** Ctrl-C on `download | wharf put --stdin` stored what had come so far, with status 0.
- **Cause:** the signal also ended the writer, and the command asked about it only before each read.
- **Fix:** it asks after each read, and before each commit. That covers `load`, `restore`, `del` and `drop` too.
- **Left:** a writer that alone is killed looks like the end of the value. Only its own status tells.
- **Test:** `command.stops`.

## Why a killed writer cannot be seen

`operator/put-stores-half-of-a-killed-pipe`. Take a writer that sends `half` and exits with 0, and one that sends `half` and is killed. The pipe gives the same four bytes and the same end for both, and the first must be stored.
Only the writer's parent is sure to get its status. To find the writer in `/proc` would miss one that ended before the command began, and one behind `ssh` or another stage of the pipeline.
So a cure needs the length, or an end mark, from the writer. That is a new input format. A value that is first written to a file, with its writer's status checked, is safe.
