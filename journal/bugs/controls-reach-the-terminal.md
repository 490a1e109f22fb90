# Control characters reached the terminal

Found by a tester, which is a model.

- **Seen:** `scan`, `tables`, `stat` and `top` printed U+009B and its kin, which terminals obey.
- **Cause:** only bytes below 32, and 127, were escaped in valid UTF-8.
- **Fix:** `without_controls` escapes U+0080 to U+009F too.
- **Elsewhere:** error messages, salvage's losses and JSON Lines now go through it. `get` prints a value as it is, on purpose.
- **Test:** `command.words`.
