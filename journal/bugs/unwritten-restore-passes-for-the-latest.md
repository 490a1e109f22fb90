# Open: a restored copy that was never written passes for the latest

**Found by** a tester, which is a model. Release 0.7.0 has it too.

**How it shows.** An archive has only bases. A backup of an abandoned history is restored under another name, and gets a base there. A restore without `--until` then gives that copy's rows.

**Cause.** `was_restored_to_succeed` takes the base's last commit for the copy's own. A restore notes its first own commit only if it replaces its source, so the archive cannot tell.

**Left to try.** Note that number for every restore, in a new field, since 0.7.0 reads the present one as a sign of a replacement. Nothing was built.

**Script.** `tests/known_issues/run archive/unwritten-restore-passes-for-the-latest`.
