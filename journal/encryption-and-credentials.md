# Encrypted backups, S3's roles and etcd's users

**The problem.** A trial against a company's checklist found three blocks: backups and the archive were plain, S3 took only fixed keys, and an etcd with users was refused.

## The cipher

| option | verdict |
|---|---|
| age | The best known format, but it has no C library. A process for each object is too slow, and a copy of its format would be our own cryptography |
| CMS, by OpenSSL | Standard, but it gives out a stream's bytes before it has authenticated them, and the `wharf` command links no OpenSSL |
| libsodium's secret stream, with its key in a sealed box | Taken. Both are used as documented, and each chunk is authenticated before it is used. It is not approved by FIPS |

Keys are OpenSSL's PEM files, so Wharf has no command that makes keys, and no format for them.

## What stays readable

The first plan encrypted whole objects beneath the store. But an archiver reads the list of commits in a log object when it takes over, and copies one under a new name when
another history replaces its head. Pruning reads a base before it gives up older ones. All of that must work with no private key. So an object keeps its outline plain, and only
pages and changes are encrypted. For the same reason an envelope is not bound to its object's name.

A backup's trailer has the same role, for `--since` and for `wharf verify` with no key.

A place remembers that it is encrypted, since one forgotten option would otherwise store every row in the clear. It does not remember the key, which would let whoever can write to the bucket choose it.

## Roles

AWS's tools try each source in turn, and end with a fixed metadata address. Then a mistyped variable sends requests there. Here one variable names the source, and no address is built in.

Credentials are fetched again each minute and after a refusal, and their time of expiry is not read. Every source gives at least five minutes, and so a wrong clock cannot matter.

## etcd

A login is a step inside one attempt, so the rules for repeats and surveys did not change. A request that etcd refuses for its token was not carried out, so it is safe to send again.
An answer that follows a login never counts as having come on the same connection as the last, since the login may have opened a new one.
The password is in a file, and not in the URL, which shows in `ps` and is passed to the other hosts.

## Cost

Seconds of processor time, in single runs on tmpfs, for a database of 574 MB that does not compress. With 100 rows, each command took under 0.06 s either way.

| | plain | encrypted |
|---|--:|--:|
| backup | 1.3 | 1.6 |
| verify | 0.2 | 0.2 with no key, and 0.7 with it |
| restore | 0.8 | 1.3 |
| a base | 2.4 | 4.0 |
| restore from the archive | 1.5 | 2.1 |

The archive's other 180 tests were also run once with encryption forced on, and no private key for archivers or pruning. All passed but two, which read rows out of the objects themselves.
