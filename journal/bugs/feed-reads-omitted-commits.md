# `feed read` omitted commits or a table, with status 0

**Found by** an independent tester (a model). The forgotten setting was found by reading the journal.

| how it showed | cause | fix | test |
|---|---|---|---|
| `--until` stopped at a commit that a wrong clock had dated | It compared dates. So did `--since` for commits that came while it followed | Both ask `feed_point_before` | `FeedUnderSetClock.ReadsUntilATimeByTheSameRule` |
| A wrong setting was believed once the right one's commits had left | Settings expired with their volumes | Each volume takes over the boot's highest and lowest setting | `AgingFeed.RemembersASettingWhoseCommitsHaveLeft` |
| `--since` omitted a commit that 0.7.3 made after 0.8.0 | The last note vouched for it | Before the first nonce, a note vouches only for its own session. Nonces keep older releases out | `FeedFiles.ANoteOfRelease08VouchesOnlyForItsOwnSession` |
| `--snapshot` lacked a table that had just been enabled | The settings were read before the snapshot | The feed's own `set_detail` changes bring them up to the snapshot | `test_the_commands_snapshot_has_a_table_that_was_just_enabled` |

Each test was seen to fail without its fix.

**Cost.** After a step, a busy host's times are refused until it restarts, as an archive's are. They used to be answered again after one period, and possibly wrongly.
For one period after an upgrade, times among the commits of 0.8.0 are refused too, but for the session that wrote the note. Nothing in the pages tells those from 0.7.3's.
