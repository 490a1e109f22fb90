# A frozen member of etcd held up a login for 8 s

A reviewer (a model) found it by reading [the cure for repeated logins](repeated-logins-keep-etcd-slow.md).

**Cause.** Repeats went round the members, and stopped at the first that had been sent a login, even one that had failed at once.

**Fix.** They pass over a member whose login is still under way, and go again to one whose login has ended. So each member still checks one password at a time.
A survey, which is every relay's first request, had the same fault with or without a login: it took one failure for a member's last word, and waited for the frozen one. It now asks again too.

**Test.** `EtcdLogin.AMemberThatRefusedALoginIsAskedAgainWhileAnotherIsFrozen` and `Etcd.ASurveyAsksAgainAMemberThatFailedWhileAnotherIsFrozen`.
