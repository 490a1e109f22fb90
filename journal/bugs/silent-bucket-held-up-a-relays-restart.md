# A silent bucket held up a relay's restart, and so shut its primary

**Found by** a tester, which is a model.

**How it showed.** A lagging primary's relay had `--archive`, and the bucket accepted connections but said nothing. After SIGTERM the relay lived for 17 to 25 s, and neither served nor let another start. The lease ran out, and with a standby away the primary stayed shut.

**Cause.** The relay stopped serving at once, and then waited for its archiver's last round.

**Fix.** A lagging primary's relay serves until the archiver has ended. At first every relay did, and another tester found that a stopping quorum then confirmed commits after its archivers' last round. A relay that begins again after trouble with its disk, or steps aside for a fork, still waits for the archiver first, since that must close the database too.

**Tests.** `Promotion.IsRefusedByARelayThatWaitsForASilentBucketBeforeItStops` and `ThreeHosts.AVoterThatStopsConfirmsNothing…`.
