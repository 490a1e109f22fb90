# A forced promotion ousted a working quorum

An independent tester (a model) found it. The primary had lost etcd and c, and committed with b, which c reached. `promote --accept-loss` on c succeeded. The same tester suspected that a primary which was elected during the last greetings could be ousted too, and a test showed that.

**Cause.** The command called an election, which stopped that primary, before it judged any answer. It then replaced whatever record etcd had by then.

**Fix.** The first answers are judged before the election, and the relay collects them. The record is replaced only if it still shows that nobody is or was elected.

**Cost.** None.

**Test.** `ForcedPromotion.*`.
