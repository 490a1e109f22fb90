# A replaced primary with a failing or full disk went on

An independent tester (a model) found it. A lagging primary whose syncs failed gave old rows 15 s after its relay had reached its successor. One with a full disk confirmed commits beside a quorum.

**Cause.** It stopped only by a log record, and before a quorum also by a question to etcd and two files.

**Fix.** The greeting shuts it in memory. See [the rule](../replaced-primaries.md).

**Cost.** None.

**Test.** `NewsOfASuccessor.ShutsThePrimaryBeforeItHasWrittenAnything` and `.AQuorumsGreetingShutsThePrimaryUntilARollCallMeetsNone`.
