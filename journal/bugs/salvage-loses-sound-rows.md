# Slips in salvage and check

Found by testers, who are models. Each has a test in `tests/operations/salvage_test.cpp`.

| script | how it showed | cause | fix | test |
|---|---|---|---|---|
| `salvage-loses-sound-rows` | After a killed large transaction, half the rows of a sound database were "damaged" | Page numbers were capped by the file's size, but a reservation can leave any gap | The cap begins at what the root or the count of pages says | `CopiesPagesThatLieFarAbove...` |
| `salvage-hides-a-short-log` | With the header damaged, a log that was cut short gave no loss | Every test of wholeness was skipped without a header | The file's end and `-shm` are still asked. If `-shm` does not confirm the end, a loss is listed | `SaysSoWhenTheLogWasCutShortAnd...`, `SaysSoWhenNothingIsLeft...` |
| `second-salvage-overwrites-rows` | Stray rows replaced those of an earlier `lost+found.0` | The name was not checked | Such a name gets a suffix | `PutsNoStrayRowsInATable...` |
| `salvage-invents-rows` | Rows inside a stored file became rows of its table | A page of a value has no header, and the values of orphaned leaves were searched for nodes | Those pages are left out. If some value's pages have no owner, all orphans go to `lost+found` | `SalvageOfAValueThatLooksLikeLeaves.*` |
| `check-miscounts-rows` | Half the rows were counted during a large transaction | Only the tables' own trees were counted | Tables with layers are counted through them | `CountsTheRowsOfALargeTransaction...` |

**What is left.** A value of which every page is a well-formed node, and whose own leaf is lost along with a branch, cannot be told from nodes.
