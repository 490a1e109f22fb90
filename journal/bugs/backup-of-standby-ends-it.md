# A backup ended a standby

Found by a tester, which is a model.

- **Seen:** after `wharf backup standby.db`, the standby took no more increments.
- **Cause:** a backup first cleans up hidden trees, by commits. A standby has those that its source was building.
- **Fix:** it leaves a standby alone. The backup then holds the same hidden rows as those that the standby was made from.
- **Test:** `History.AStandbyStaysOneWhenItIsBackedUp`.
