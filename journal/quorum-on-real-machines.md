# A quorum on three machines

## The question

On one 32-core guest the three hosts share a disk, and a flush that takes 150 µs alone takes 330 to 600. That is two thirds of a commit's time, so
one machine cannot say whether a quorum meets its targets. Nor can it cut one host's power, or copy between two disks. Three machines of 8 cores can answer:

1. With a disk each, what are the p99 at 25,000 commits/s and the saturated rate, and where does the time go?
2. How quick are a first copy and catching up, and what do they cost the writers?
3. Is every acknowledged commit there after the power of a standby, of the primary, and of all three is cut under load?
