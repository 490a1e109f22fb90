# The relay's files were more open than the database

A model found this by reading each place where the relay makes a file.

| how it showed | fix |
|---|---|
| A private database's first copy got whatever the standby's umask allowed, also while it was unfinished | Files in the relay's directory are private. A whole copy takes the mode of its peers' files, less the umask |
| Any user could read the status, or fill the socket's queue | The socket follows the main file's mode. With an access list, or another group, it stays open to all |
| A command trusted whatever answered at the socket's name | The answerer must own the directory. This has no test |
| Root's `init` wrote its key through any user's link | The path is resolved as a backup's is |

The tests are `OneHistory.AFirstCopyAndTheRelaysFiles…` and `RootWritesNoKeyThroughAUsersLink`.
