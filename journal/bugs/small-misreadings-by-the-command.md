# Six small misreadings by the command

**Found by** testers of release 0.6.0, which are models, by hand or by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| A bulk load of a dump with reversed keys failed, since another writer had added a row. That row was dumped backwards from then on | The order is committed before the rows, and is taken back only from an empty table | That commit requires the table to be empty still | `command.bulk_load_beside_a_writer` |
| `--encoding shift_jis` stored JSON's `\n` as `¥n` | iconv follows JIS X 0201 | Those two bytes are ASCII's | `command.misreads` |
| A Markdown table loaded with a row `---`, and blanks after its keys | Its rule passed for a row | It is refused | `command.misreads` |
| `--limit 010` gave eight rows | CLI11 reads octal | Leading zeros are dropped | `command.misreads` |
| `20270108T172700Z`, `08/Jan/2027:17:27:00 +0000` and Guam's `ChST` were refused | The reader lacked them | It has them | `Times.*` |
| `archive list` gave times that could not be restored, for a period of under a millisecond | Only the error of a restore knew that case | Such a period has only its points | `Listing.*` |

Each of the four tests fails without the fixes.

**What is left.** A bulk load that is killed between its two commits leaves an empty table with the dump's order.

**Cost.** A price in a Shift JIS file is stored with a backslash, as it is with `--encoding cp932`.
