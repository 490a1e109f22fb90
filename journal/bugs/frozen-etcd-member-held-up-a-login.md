# A frozen member of etcd held up a login for 8 s

A reviewer (a model) found it by reading [the cure for repeated logins](repeated-logins-keep-etcd-slow.md).

**Cause.** Repeats went round the members, and stopped at the first that had been sent a login, even one that had failed at once.

**Fix.** They pass over a member whose login is still under way, and go again to one whose login has ended. So each member still checks one password at a time.

**Test.** `EtcdLogin.AMemberThatRefusedALoginIsAskedAgainWhileAnotherIsFrozen`.
