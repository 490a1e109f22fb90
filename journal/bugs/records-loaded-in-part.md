# Loaded records had no indexes, or broke another table

A tester, which is a model, found this in release 0.6.0. A dump of one table loaded with empty indexes, so queries missed its rows. Loading the catalogue replaced the definitions of live tables. After a drop and a load, running programs got `not_found`.

**Cause.** `load` took each plain table by itself. A program knew a layout by its catalogue row, which a dump brings back unchanged.

**Fix.** `dump --table` writes the definition and the indexes too. `load` takes records only whole, into an absent table or an empty one of the same definition. A layout is also known by its table's id.

**Test.** The first four of `python.dumped_records`. They fail on 0.6.0.

**Cost.** One look-up of a table's name in each call on records.
