# `load` dropped a key's byte order mark, and refused folded JSON

**Found** by two testers (models) in 0.7.2.

| how it showed | cause | fix |
|---|---|---|
| `wharf scan \| wharf load --format scan` stored another key, if the first one began with U+FEFF | `scan` printed that character as it is, and the reader drops it from the first line | `scan` escapes it at the start of a key or value |
| An object on several lines was refused unless `{` stood alone | Only that line made the reader go on to the next | It goes on whenever a line ends inside brackets |
| JSON files that were joined were refused, if each had a mark | Only the first line's was dropped | One before any object or array is dropped |
| `wharf sql --format csv \| wharf load` changed such a key too | The reader drops a mark at the start of an unquoted row | `sql` quotes that field |

**Tests.** `tools/cli/test.sh` has each. **Cost.** One more pass over each line of JSON.
