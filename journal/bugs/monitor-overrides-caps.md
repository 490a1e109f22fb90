# A monitor that stayed open overrode a service's `retained_bytes_max`

Found by a tester, who is a model.

**Cause.** The first opener fixed the cap until the last handle closed, and `wharf top` outlived the service's restart.

**Fix.** An opener that gives another value than the default sets the cap for everyone, by one store to the session's header. A refusal would have stopped programs that work today.
A checkpoint by 0.2.0 goes by the cap that its process found. Going back to the default still takes a new session, and so does any change of `log_bytes_max`, on which the log's reserve is counted.

**Test.** `UnusualHost.AMonitorThatStaysOpenDoesNotOverrideTheCapOnOldVersions`.
