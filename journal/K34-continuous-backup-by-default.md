# K34: the continuous backup was off by default in some clusters, and needed a first backup

**Found by** a review of the promises against the manual.

**Symptom.** An upgraded cluster, a `dev` cluster and one whose repository was added later had no restore points. A new cluster had none until its first backup, an hour or more after its creation. `status` was healthy.

**Cause.** Only `init` with a repository set the policy, and a chain needed a backup as its base.

**Fix.** `init` and `dev` always set it. The raise to cluster version 6 turns it on, unless the cluster was created with it or has had a restore point. A range without a copy begins with a rebase (see [the new mechanism](restore-point-completeness.md)). The verdict is degraded until the first restore point, and the alert's metric then counts from the last backup or the cluster's creation.

**Test.** `TestRestorePointsBeginWithoutABackup` and `TestUpgradeEnablesTheContinuousBackupUnlessItWasTurnedOff`.

**Cost.** Upgraded clusters start to write restore points. An operator who set the period to 0 in such a cluster before it had any must do so again.
