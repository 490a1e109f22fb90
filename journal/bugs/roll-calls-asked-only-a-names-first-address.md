# Roll calls stuck at a name's silent first address

**Found by** a tester, which is a model. Each host's name had an IPv6 and an IPv4 address, and a firewall dropped IPv6. `promote --accept-loss` succeeded beside a running primary, whose
later commits were lost. A planned promotion was always refused, and a new cluster's primary never passed its first roll call.

**Cause.** An inquiry (`cluster/host/inquiry.cpp`) went on to the next address only after an error, so a silent one took its whole wait. A relay takes a name's addresses in turn, and gave a
silent one the link's whole timeout. That is also how long an answer counts, so the first round of a roll call had always lapsed before the second was answered.

**Fix.** Every inquiry asks all addresses side by side. Each has 100 ms before the next is dialled too, or less if it fails, so the first still wins where it answers. A forced promotion counts its wait from the
last one's dialling, and a refusal shortens a wait only once every address has failed. A relay gives up a connection that is not made within a third of the timeout, which no greeting of three round trips could have met.

A relay still dials one address at a time, since two links to one peer would displace each other. So by arithmetic, three silent addresses in one name would still keep a returning primary shut.

**Cost.** A forced promotion beside a silent host waits 100 ms longer for each further address.

**Tests.** Both of `SilentFirstAddress`, which fail without the fix.
