# Repeated logins kept etcd slow

**The symptom.** On a machine with five to seven times more work than cores, `EtcdLogin.AQuorumFailsOverAndItsCommandsRememberTheLogin` once had no answer from etcd for over three minutes. All three relays timed out at every request.

**The likely cause.** A request with no answer is repeated after 100 ms, and each repeat of a client with no token began with a login. etcd checks a password with bcrypt, which takes about that long on a free core. So once etcd was short of processor time, logins could arrive faster than it finished them, and none was answered in time. This was read from the code and the logs, and etcd itself was not profiled.

**The fix.** A member that has a request's login gets no repeat of that request. The login takes a new connection, since a repeat was the cure for a dead one.

**The price,** which a reviewer found by reading. Repeats stop once they come round to a member that has the login, or that refused its connection. Every member is still tried once. But if the first is frozen and the others fail once, a client with no token waits out its 8 s.
