# Gaps in shedding free pages, and in the last close's truncate

**Found by** a tester, which is a model, in trying to break those fixes. All are open, and no fix was tried. None loses a commit.

| script | how it shows |
|---|---|
| `operator/restored-database-cannot-shed-on-a-full-disk` | A restored file has no reserve, so it cannot be written or compacted in spite of 90 MiB of free pages |
| `operator/workers-starting-together-are-refused-beside-a-shed` | Of eight workers, two to four get `no_space` while one makes room |
| `operator/closing-together-leaves-the-file-long` | Each of two last closers takes the other for a user, so neither shortens the file. It shows in 5 of 218 rounds, so the script often passes |
