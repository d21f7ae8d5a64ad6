# STATUS-18: `status` said `critical` after a controller handover

**Found by** an independent tester of procedures.

**Symptom.** For a moment after a restart of the controller's leader, all volumes counted as unavailable.

**Cause.** A new leader stopped waiting once every node's heartbeat had arrived. The reports of blob disks are a separate stream, which starts one round trip later.

**Fix.** `observeRecent`, which drains use too, also waits for the first report of each node that has a disk.

**Test.** `TestNewControllerLeaderReportsNoUnavailableVolume`. Without a delay on the links it passed without the fix.

**Cost.** The first `status` of a term takes that round trip longer.

**The key leader.** An independent tester of the fix saw `no key leader holds the root` and `the key archive is not recoverable` for under a second after a clean restart of the key leader. A new term answered before
it had opened the root, checked the archive and heard from the members. In its first 2 s it now answers once the root is open and the archive is recoverable or has an error. A real fault is thus reported up to 2 s later.
`TestNewKeyLeaderReportsAnOpenRootAndARecoverableArchive` covers it.
That wait also delayed the controller's first reading of the cluster time: just after the start of a cluster, 32 of 96 changes of the bucket defaults got 503, against 3 of 96 without the wait.
The controller now reads the time with a request that skips the wait, and 0 of 48 failed. Test: `TestImmediateStatusDoesNotWaitForTheFirstArchiveBase`.

**A deposed leader.** `TestNewControllerLeaderReportsNoUnavailableVolume` failed in 3 of 6 runs. A leader that lost its term while it waited for the reports went on waiting, and then answered without them.
It now refers the caller to its successor.
