# Compaction succeeded, and left dropped rows under a lost leaf of the map

Found by a tester, which is a model.

**How it showed.** Both copies of a leaf had wrong bytes. The table was dropped, `compact` succeeded, and up to 38,784 of its rows stayed in the file.

**Cause.** The blocks that a lost sheet led to have no owner, so nothing clears them, and nothing counted them as passed over. The same held for a lost leaf of the bitmap.

**Fix.** Compaction counts the blocks' owners as `check` does. It does all the rest, and then fails with advice to salvage, whose copy has none of those rows.

**Not done.** Freeing those blocks. They are all that salvage has of any page in use there, and compaction does not read the pages of large values, so it cannot tell that there is none.

**Cost.** Each compaction reads both copies of the map once more.

**Test.** `UnreadableMap.CompactionDoesNotClaimToHaveCleared*`.
