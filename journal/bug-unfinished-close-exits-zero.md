# The command succeeded and left its log

A tester, which is a model, made the script from a limit that the documents admitted.

**How it showed.** On a disk whose syncs took 3 s, `wharf load db && mv db elsewhere` moved a file that still needed its log.

**Cause.** The last close ends at the timeout, however well it is getting on, and a failed close leaves the status alone.

**Fix.** A command that has written opens the database again after such a close, and checkpoints for as long as nobody else is attached. A signal still ends that.

**Left.** If the close fails for another cause, such as a full disk, the status is still 0, with a warning. Another status would have scripts repeat a command that has taken effect.

**Test.** `command.maintenance` is the last to close a long log, with a timeout of 0.
