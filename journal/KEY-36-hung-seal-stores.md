# KEY-36: writes were acknowledged while most seal stores hung

- **Found by** an independent tester of the operator's tools. With three of five TPM emulators stopped by a signal, writes, sign-ups and erasure requests were acknowledged, and `status` named no problem.
- **Cause:** the member's loop blocked in the store and sent no report. The leader took the node for stopped, and a stopped node counts as it last reported ([KEY-17](KEY-17-unreadable-seal-stores.md)). A file store on a hung disk blocks the same loop.
- **Fix:** a second task samples the store's pending operation twice a second. Once that has timed out, it logs and reports a failed store in the loop's place. The timeout is 2 minutes. For a TPM it is 15 s, counted only while the data directory's disk completes its probes. Samples are counted, not timed, so a pause of the machine adds half a second.
- **Rejected:** an expiry of the last report at the leader, which cannot tell a paused node from a hung store; and a deadline on the operation, because an abandoned write could still reach the medium after a later one.
- **Tests:** `TestNoUserIsCreatedWhileMostSealStoresHang` and `TestStoreOperationTimesOutOnlyAfterItsSamples` in internal/keyservice. The tester's script now gets three 503s.
- **Cost:** writes are still acknowledged until the timeout. No format changes.
