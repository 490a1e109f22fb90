# Enabling a feed again stopped it from recording old values

**Found by** a tester, which is a model, by reading release 0.6.0.

**How it showed.** `wharf feed enable DB ships --keep 7d`, or the guide's `rebuild`, took a table from `old_values` to `values`. Later mistakes could then not be undone.

**Cause.** A detail that was not given meant `values`, though a limit that was not given stayed as it was.

**Fix.** `FeedOptions::detail` is optional, and one that is not given never lowers a table's. The command has `--values` for that.

**Test.** `command.feed`, which fails without the fix.

**Cost.** A program that relied on the default to lower a detail must name it.
