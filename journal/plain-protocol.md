# Making the protocol plain

**The problem.** A review of the first release found that the reset had no file, a commit went through six files and four nested loops, and one `Session`
was passed to everyone. Ninety planted bugs sat inside the hardest conditions, and the log, the checkpointer and recovery had no assertion. The checkpoint was
about to be rewritten on top of that.

| choice | instead of | why |
|---|---|---|
| `LogPosition` is an enum class | a class in a namespace of its own, still called `Position` | The public `Position` had to stay a number. An enum needs no code to be compared, hashed or shared. Converting found no bug |
| `Reset` is a view with no state | an object in each handle | The state is shared, and code that has only the region needs it too |
| One struct of shared state for each owner | private fields with friends | The simulator's checker reads them. Ownership is therefore a convention, which the compiler does not enforce |
| `PROTOCOL` checks the shared file before it aborts | `INVARIANT` | A `-shm` that was cut short breaks any invariant, and must be an error |
| Each class takes the log and the files | a smaller context for everyone | It would have grown back |
| Planted bugs are patches, compiled aside | switches in the source | All 93 are caught in 5 core-minutes. A catch by an assertion no longer counts, which showed two that the checker had not been catching |

Two reasons to retry a commit are still exceptions, since any page read deep in a tree can raise them. They are caught in one place.

## Size

Named numeric constants are counted, whether or not they tune anything.

| | lines in `src/` | without blanks and comments | constants |
|---|--:|--:|--:|
| the first release, 6de8f10 | 19,510 | 15,260 | 252 |
| with its faults fixed, e8efd9a | 22,374 | 17,314 | 274 |
| after this work, 3248208 | 22,369 | 17,205 | 270 |

**We expected a real fall, and got almost none.** Giving the reset, the files and the marks homes of their own added 340 lines, with the assertions, and fixing what a
review found added more. Building aside in one way ([building-aside.md](building-aside.md)) took out 180, and a newcomer's pass 200. Measuring fell only from 8,531 lines to 8,031.

## Speed

10 GB, 15 s each, in turn. In the last two pairs the host took CPU from the machine, for 5 to 86 s a run.

| | before, e8efd9a | after, 2ea2a05 |
|---|--:|--:|
| saturated, thousands of commits/s | 51.8; 50.0; 52.5; 50.9; 27.4 | 48.4; 50.1; 53.8; 49.9; 44.6 |
| p99 at 25,000/s with faults, ms | 3.2; 4.3; 3.7; 4.5; 193 | 3.5; 4.7; 3.6; 562; 10.2 |

An earlier series of 25 s runs, against 04dc1a3, gave p99s of 3.6, 4.1, 3.7 and 2.9 ms before, and 3.8, 4.0, 2.8 and 5.5 after. The ranges overlap, but in both the host's
CPU time was 2% higher after, which these runs cannot tell from a real cost.

## A newcomer's reading

A model that had not seen the code explained a commit and a reset from the listing, protocol.md, `commit/` and `log/`. Both accounts were right in outline. It had to guess at
ten points, mostly undefined words, which were then defined. It read the two folders together, so neither account was strictly from one.
