# The parser gave words a meaning

Also `newer-cli11-erases-past-an-empty-bound`. Found by testers, which are models.

- **Seen:** `del --from="$unset" --to=X` erased the whole table. Built with CLI11 2.7, `--to ""` meant no bound. `verify '[a]'` read the file `a`.
- **Cause:** CLI11 takes the next word for an empty `--name=`, splits `[a,b]`, and in later versions empties an `optional`.
- **Fix:** `tools/cli/words.cpp` puts a zero byte after such words while they are parsed, and collects text without CLI11's conversions.
- **Elsewhere:** `--from $unset --to=X`, unquoted, did the same harm, and is now refused. `++` ended the command, and CLI11 2.7 turned the key
  `[[aa]]` into `[a]`. Every option of every command goes through the same code.
- **Cost:** a value that is the name of one of the command's options needs `=`.
- **Test:** `command.words`.
