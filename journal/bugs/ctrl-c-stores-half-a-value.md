# Ctrl-C stored half a value

Found by a tester, which is a model.

- **Seen:** Ctrl-C on `download | wharf put --stdin` stored what had come so far, with status 0.
- **Cause:** the signal also ended the writer, and the command asked about it only before each read.
- **Fix:** it asks after each read, and before each commit. That covers `load`, `restore`, `del` and `drop` too.
- **Left:** a writer that alone is killed looks like the end of the value. Only its own status tells.
- **Test:** `command.stops`.
