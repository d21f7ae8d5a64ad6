# STATUS-18: `status` said `critical` after a controller handover

**Found by** an independent tester of procedures.

**Symptom.** For a moment after a restart of the controller's leader, all volumes counted as unavailable.

**Cause.** A new leader stopped waiting once every node's heartbeat had arrived. The reports of blob disks are a separate stream, which starts one round trip later.

**Fix.** `observeRecent`, which drains use too, also waits for the first report of each node that has a disk.

**Test.** `TestNewControllerLeaderReportsNoUnavailableVolume`. Without a delay on the links it passed without the fix.

**Cost.** The first `status` of a term takes that round trip longer.
