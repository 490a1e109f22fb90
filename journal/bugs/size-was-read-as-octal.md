# A size was read as octal, and a short rule as a row

**Found by** testers, which are models.

**How it showed.** `010MB` meant 8 MiB, `--rate=-1` meant no limit, and `MB` with no number meant 1 MiB. `wharf load` stored a Markdown table's rule of one or two dashes.

**Cause.** Sizes went straight to CLI11, which takes C's prefixes. Other whole numbers were checked first, and seconds are read as decimal fractions. A rule needed three dashes or a colon.

**Fix.** `as_decimal` checks every whole number and size, in the command and the relay. A first row that has only bars and dashes is a rule.

**Test.** `command.feed` and `command.misreads`.

**Cost.** A size in hexadecimal is refused.
