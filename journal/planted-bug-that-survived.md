# A planted bug that the simulator stopped catching

`commits_use_the_spare_segments` was caught by one seed in several thousand of the scenario `log-on-full-disk`: at seed 5,670 in 0.2.3. After the fixes of 0.2.4 had changed every schedule, it survived all 20,000.

The bug shows only when two roots in a row open a generation from the reserve before the horizon has passed a segment. That needs a sweep of many pieces, with small commits between them.
`roots-on-full-disk` has those, and caught it in 3 of 3,190 seeds. The patch now names that scenario. The bug itself, the number of seeds and the older scenario are unchanged.
