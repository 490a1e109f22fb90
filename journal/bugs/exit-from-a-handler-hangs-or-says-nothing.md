# An exit from a signal handler hung the drop-in, or left the log in silence

A tester, which is a model, found all three, and 0.7.2 has them.

| seen | cause | fix | test in `DropInExit` |
|---|---|---|---|
| After `freopen` of the standard error, 7 of 10 exits from inside `malloc` hung | The warning about that went through the stream, which allocated its buffer | It is written to the stream's descriptor. That is not always 2, which a program may have closed and reused | `InsideMallocWarnsWithoutAllocatingAStreamsBuffer` |
| With `atexit(mdb_env_close)`, 3 to 5% of a reader's exits hung | The close took a mutex that the interrupted call held | From inside a call it only warns | `FromInsideACallLetsNoExitHandlerCloseTheEnvironment` |
| A busy writer ended with no message, though `data.mdb` alone did not open | An exit from inside a call returned before it knew whether an environment was open | An atomic count tells, and it warns | `FromInsideACallSaysThatTheLogStays` |

Each test fails on 0.7.2, and the tester's scripts pass.

**Cost.** A handler that closes from inside a call now always leaves the log to the next opener. Before, it closed under that call's feet, which often worked.

**Left.** A handler's other calls, such as `mdb_txn_abort`, can still wait for the interrupted one, as `drop-in/abort-in-an-exit-handler-hangs` shows. The drop-in makes those calls itself from inside others, so their depth does not tell. POSIX allows none of them in a handler.
