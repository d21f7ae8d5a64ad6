# Key service tests on a loaded machine

CI failed in `TestControllerPromotesReplacementBeforeKeyGroup` and `TestRecoveryRefusesFilesThatNoCurrentMemberSigned`. The first one's log shows a minute of late pings, and leaders that never began to serve. The second one's was lost.
Neither failed in 36 runs apart from their package. Three of four runs of the whole package failed at a load average of up to 300, two of them with such timeouts in other tests.

- **Half of the package's CPU time zeroed memory.** Each term allocated 45 MB for node keys before it served. That table now allocates pages on first use. In one profile each, the CPU time fell from 273 s to 94 s. At most 12 test clusters now share the process.
- **`waitForRefusal`** gave each call 100 ms, which can end before any reply. The timeout now grows.
- **`approveSuccessor`** asked once, and the leader refuses while a report is late. It now retries, as a node does.
- **`TestReceiptWaitsForTheArchive`** deleted a directory to which the leader was writing. It now renames it.
- **Any erasure request could fail a test** if the archive's sync took over 5 s: with stalls of 7 s injected into the repository and the log, all three runs failed. The test client now repeats such a change, as real clients do.
- **`TestRollingRestartAddsOrMovesTheArchive`** exceeded its 2 minutes twice on one thread. Its last part waited 30 s for the leases from before its recovery, and is now a test of its own.
- **Found by reading:** two tests of resignations assumed that no other election happens, and `TestOnlyBatchesWaitForTheArchiveAndOnlyUntilItStalls` spent up to 4.5 s of its 5 s in an intended wait.

The same runs found [KEY-28](KEY-28-quick-rolling-restart.md) and [KEY-29](KEY-29-stuck-promotion.md).
