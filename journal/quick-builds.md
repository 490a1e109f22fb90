# Quick builds

**The problem.** A full build took 73 minutes of processor time, 32 of them for the engine, which is compiled three
times. Work on a format changes headers that nearly every source includes.

| option | one copy of the engine, or one file | verdict |
|---|---|---|
| as it was: GCC 12, `-O2 -g` | 650 s; `attach/open.cpp` 2.7 s with `-g1` | |
| `-O1`, and the standard headers precompiled | that file 1.8 s | a third, no more: the time goes on instantiating templates again in each file |
| Clang 14 with the same | 1.7 s | no gain, and it is not the compiler that CI uses |
| one unit for each layer, `-O1`, precompiled headers | 75 s | taken, as `-DCMAKE_UNITY_BUILD=ON` |

Seven private constants had to be renamed. `scripts/mutants` works with either kind of build.
It is not the default: a unit hides a missing include, and each planted bug would recompile a whole layer.
