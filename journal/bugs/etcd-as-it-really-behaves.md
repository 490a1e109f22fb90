# etcd as it really behaves

A tester, which is a model, found the first three by trying the bugs of other etcd clients. The last came from reading. The tests are in
`tests/cluster/etcd_test.cpp`, and each failed without its fix.

| how it showed | cause | fix | test |
|---|---|---|---|
| Nobody was elected after a balancer forgot its https connections | With HTTP/2 a timeout ended only the stream, and every repeat shared the connection | HTTP/1.1, for S3 too, where it is untested | `ARepeatLeaves…` |
| Nobody was elected while each answer took 1.2 s | The timeout was 1 s | It is 8 s, and the gaps between repeats grow | `ASlowAnswerCounts` |
| Nobody was elected when the first member behind a name froze | libcurl tries another address only if it cannot connect | Each address is asked by itself | `EachAddressOfAName…` |
| A member that was a cluster of its own, with an old record, was believed | The first record counted | A survey asks all, and later answers must have that cluster's id and no older revision | `AMemberThatIsBehind…` |

**Cost.** If all of etcd is silent, a command or the status says so after 8 s, where it took 1 s for each URL.
A member that is alone with an old record is still believed if no other gives a record within a second. The node then refuses a record older than one that it has seen.
