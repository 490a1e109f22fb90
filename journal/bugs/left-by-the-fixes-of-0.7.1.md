# Open: lesser bugs that testers found beside the fixes of 0.7.1

The testers are models. No cure was tried for these, and each has a script in tests/known_issues.

| script | how it shows | cause |
|---|---|---|
| `standbys/reader-of-a-moved-folder-gets-busy` | The error does not name the cause | The handle looks for its name in the folder that it holds open |
| `standbys/stale-marks-stop-a-new-lagging-standby` | A removed host stops following | Its epoch's mark is missing if its relay last ran with no primary, or /var/tmp was cleared |
