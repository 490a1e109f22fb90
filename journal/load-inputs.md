# What `wharf load` reads

**The problem.** `load` took only dumps, so someone with a CSV file or SQLite's JSON had to write a program. It also ignored `--table` for a dump that named
its table, and so overwrote live rows; kept one of two values when a table's rows came in two stretches; and kept the first table of a refused `--bulk`.

| question | options | choice |
|---|---|---|
| Splitting CSV | libcsv, or a splitter of our own | Our own, in 35 lines. The header is found by splitting one line with each delimiter in turn, and errors need line numbers, so a library would have replaced only that one loop. libcsv was not timed |
| JSON values | parse and print them again, or cut them out of the input | Cut them out. Printing again turns `1.50` into `1.5` and rounds large integers. nlohmann/json still checks each object and decodes its strings |
| Types of CSV fields | guess numbers, or keep text | Text. A guess turns `007` into 7 |
| Encodings | guess, or ask | A byte order mark decides, and otherwise `--encoding` does, through iconv. A wrong guess would store wrong text in silence |
| An option that does not apply | ignore it, or refuse | Refuse |
| `mdb_dump -a` alone | warn, or refuse | Refuse unless `--named-only` is given. Its output is the same whether or not the unnamed database has rows, so any rule that accepts it loses those rows for someone. The price is that a common pipeline needs one more word |
| A bulk load of several tables | undo the earlier tables after a failure, or commit all at once | All at once, by `BulkLoader::switch_to`. An undo cannot run after a kill |
