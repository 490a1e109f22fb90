# Numbers that only rise

## Positions of other files

A restore, a copy and a standby's log bring pages that hold another file's positions. [Three kinds were compared](bugs/increments-that-never-restored.md) with the file's own. For a bulk load's start there were these options:

| option | verdict |
|---|---|
| Distrust an id above the present position | Unsafe. The positions can pass the id during the load |
| Never read an id as a position | Safe and simplest, but every backup that overlaps a large transaction costs an increment of every page. Two tests and the manual promise otherwise |
| A flag in the entry | A host of 0.8.0 would read it as "the loans are spent" |
| An even id is the position, and an odd one is none | Chosen. The load decides as it starts, when it knows both numbers. No format changes |

Entries that 0.8.0 made do not follow that rule, but they are dead by the time that 0.9 has the database, and a dead load's pages never come into use.
