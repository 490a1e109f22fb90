# A newcomer's trial

The check was that someone who has read only the README and the guide installs each package, moves a real SQLite application onto three hosts behind a balancer, loses the primary, and restores an encrypted archive, with no step of their own design.
The newcomer was a model, not a person. It read no source until it had finished.

**The guide failed that check.** Every feature worked, and nothing was lost or doubled, but the newcomer had to design seven steps. [three-hosts.md](../docs/guide/three-hosts.md) now has them all.
The same model wrote that page and ran it. [A second newcomer](#a-second-newcomer-with-applications-from-npm) then tried it with applications in Node, and the check failed again until those had recipes that work.

## What was tried

The application was Debian's Graphite 1.1.8, on Django 3.2 and gunicorn with four workers a host, with no change to its code. The hosts were four Debian 12 containers on one busy machine, each with its own network and systemd.
A host was lost by taking its link down and killing all its processes.

Twelve clients logged in, posted events, added groups through Django's admin, and read each new group back through the balancer. They recorded every request and its outcome.
A check then looked for each acknowledged write exactly once on every host, and for each group's entry in the admin's log, which the same transaction writes.

| part | minutes, at a model's pace |
|---|---|
| building the packages | 3 |
| installing, importing, and running on one host | 1 |
| etcd, the quorum and the archive | 1 |
| the balancer, and losing the primary | 2 |
| destroying the cluster, and restoring it | 2 |

The wheel, `import wharf.sql`, records with the decoded feed, and the first examples of Node and Go worked as their pages say.

| where | groups that were refused with "database is locked" |
|---|---|
| SQLite, on one host | 184 of 635 |
| rows, on one host | 0 of 734 |
| rows, on three hosts | 290 of 1,610 |
| the same, with `wharf_writers = many` | 2 of 496, and 19 of about 11,700 in the page's three runs |

## What went wrong

| what the newcomer met | what was changed |
|---|---|
| The wheel's `wharf import --rows` and `wharf export` of rows failed, since the command could not find the library | The wheel has a copy for the command, which adds 2.5 MB |
| On three hosts, inserts of different rows refused each other. The guide warned only of writing the same rows | sql.md says so, and the page sets `wharf_writers = many` |
| sql.md's folder under `/usr/local` is not the Debian package's, so Django said "file is not a database" | It gives the package's folder |
| On rows, `wharf sql` advised the extension, which then blamed "a later release" | Both name the library that reads rows |
| The help of `wharf import` spoke only of the extension | It names both |
| A request to the lost host hung until that host came back | The page has HAProxy end such requests, which then took under 4 s |

These were the steps to design, which the page now gives:

1. Setting up etcd.
2. Importing under the name that the application already uses.
3. Giving a systemd service the library, and starting it only once its host can write.
4. Making `/etc/wharf`, and joining the relay's options from four pages.
5. Making and spreading the key. `init` refuses root, and the database's owner cannot write in `/etc/wharf`.
6. Giving a restored file to the service's user.
7. Founding a new quorum on the old hosts, whose marks refuse the restored database.

These were left as they are:

- After a restore and `wharf cluster init`, the archive reports a gap. That is among the [known issues](../docs/known-issues.md#the-archive).
- If the folder of `--key-out` cannot be written, the error advises opening "the database" read-only.
- On rows, `wharf feed enable` with a SQL table's name says that the feed can record only `sqlite.pages`.

## The page, run as written

A script took the page's blocks from the file and ran them on fresh hosts, with a restore onto the old hosts and another onto new ones. The one exception was the first block: the packages came from `scripts/package --build`.
The run with S3 showed that step 4 had to wait for the first base. The last run came after that change.

| the archive | acknowledged writes | lost or doubled | longest time with no acknowledged write, around the primary's loss |
|---|---|---|---|
| a shared folder | 12,815 | 0 | 0.53 s |
| S3, on SeaweedFS | 11,179 | 0 | 0.53 s |
| a shared folder | 6,552 | 0 | 0.62 s |

No read missed a group that had been acknowledged. The clients had stopped before each restore, so these runs do not show what the archive's lag loses.

## What was not tried

Separate machines, a real power cut, a folder on NFS, Amazon's S3, etcd with TLS, a database of more than a few megabytes, and applications in Rails or Node were not tried in that trial.
The packages `wharf-lmdb` and `wharf-sqlite` were installed, but ran no application. The Go program used the unpacked Debian packages.

## A second newcomer, with applications from npm

Another model, which had read only the README, the guide and the reference pages that they link to, made the same check on commit 31f3ec33.
**The check did not hold before the mending.** The steps for the cluster, the balancer and the restore worked as written, and no acknowledged write was lost. But the application would not start after step 4, and the newcomer had to read a script's source to get on.

The applications were Soul 0.14.4, on better-sqlite3 13 and Node 22, and Directus 10.13.4, on sqlite3 5.1.7 and Node 20. The code of neither was changed.
The hosts were four Debian 12 containers with systemd, as before. `scripts/demo` passed its checks, though it did not hold its rate on eight busy cores, and the README's Python example gave 40000.

| what the newcomer met | was the step its own? | what was changed |
|---|---|---|
| With better-sqlite3 13, `build-better-sqlite3` exited with 0 and built nothing, since that release comes with binaries. Every command of step 4 succeeded too, and the service then failed with "file is not a database" | Yes: it forced the build | The script forces it, and then checks that the package has rows. Step 4 says to try the service |
| The linked package had foreign keys off, so Soul stored a row whose parent did not exist. sql.md asked for a pragma in the program, but three-hosts.md said that no code changes | No: it left the pragma out, since that would change Soul's code | The script turns them on for each connection, as the package's own build does |
| three-hosts.md asked for a service that loads the system's SQLite, and did not say when to link one that does not | Yes | Step 2 says when |
| The script needs `make` and a compiler, and failed with a stack trace | Yes: it installed them | The recipe installs them |
| There was no recipe for the package sqlite3 | Yes: it wrote one | sql.md has it |
| The guide did not say how to run the main job from a package | Yes: it found the programs in benchmarks.md, and guessed their options | install.md gives the commands. Node has no program for the gateway, so it runs its own benchmark |
| `gateway.py` ended with a warning that its database had been deleted while open | No | It closes the database first |
| Step 1 leaves the private key and the cluster's key in the checkout, where `git add` would take them | No | Git ignores them |
| `scripts/package` and `scripts/demo` each took about 37 minutes of processor time, with no warning | No | install.md says so of the first |

Twenty-four clients inserted rows through the balancer, and read each back through it. A check then looked for each acknowledged row, with its id and contents, on all three hosts after each failover and after the restore.
The counts include the rows that were written on SQLite before the move. No read missed an acknowledged row, and no request was refused with "database is locked".

| run | acknowledged before the restore | missing | longest time with no acknowledged write | requests that failed with the lost host | restored onto |
|---|---|---|---|---|---|
| Soul, with the newcomer's own steps | 10,174 | 0 | 0.77 s | 23 | the old hosts |
| Directus, by the mended pages, losing two primaries in turn | 7,092 | 0 | 0.61 s and 0.60 s | 19 and 24 | new hosts |
| Soul, by the mended pages | 5,212 | 0 | 0.85 s | 24 | the old hosts |

Directus also had exactly one entry in its activity log for each row. A restore with no key or a wrong one exited with 2, said why, and left no file.

A script took the blocks from the pages, with these exceptions. Files were copied with `cp` in place of `scp`, and node-gyp was given Node's local headers. The hosts shared one folder for the application's code.
For the later runs, the mended script was put into the Debian package that had been built before.
A host was lost by taking its link down and killing its processes, so its unsynced writes survived. The clients had stopped before each restore, so the archive's lag lost nothing.
The model that mended the pages also followed them again, so no fresh reader has tried the recipes for Node. The tests run the script only on better-sqlite3 11, since 13 needs Node 22, and do not run the recipe for sqlite3.
