# A Node body that starts async functions commits their first halves

A tester, which is a model, suspected it. It is open, and `everyday/node-body-with-promises-commits-half` shows it.

**Seen.** `db.update((txn) => items.map(async ...))` commits each item's writes up to its first `await`, and is fulfilled. The later writes throw.

**Cause.** Only a result that is itself a promise or a generator is refused.

**What failed.** Refusing an array that holds a promise cured that script, but also refused bodies whose promises never touch the transaction, as one in `node_api_test.js`.
Those work today, so it was undone. It would not catch `forEach` either, which drops its promises.
