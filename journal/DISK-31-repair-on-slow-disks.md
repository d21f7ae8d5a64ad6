# DISK-31: on slow disks a cluster that kept splitting was never reported as repaired

- **Found by** CI. `TestSplitsDuringFaults` timed out after 2 minutes with 4 of 69 partitions under-replicated and one unavailable. With every sync delayed by 150 ms on average, the same seed failed in the same way; without the delay it passed. CI's node logs were not kept.
- **First cause, in the test:** no partition was stuck. Samples every 10 s showed the newest children each time, and others in the next. A child needed up to 10 s until all its replicas were healthy, and a split began every 2 to 4 s, but the test waited for an instant at which all partitions were healthy. DISK-30 prolonged that time.
- **Second cause:** snapshots queued behind flushes of the index, each of which takes three syncs under one lock. Every snapshot flushed, although only an incremental one builds on buffered changes, and every waiting caller flushed again.
- **Fix:** a full snapshot does not flush, and callers that wait together share one flush. A wait of the test that lasts over 20 s pauses the split requests, once every partition that existed then has been seen healthy. A second reader asked for that condition, without which a repair that splits starve would pass. The wait's condition and its timeout are unchanged. On a fast disk the requests end after about a minute anyway, at 96 partitions.
- **Measured** with the same delay, one run each: the repair of a wiped node in a cluster of 96 partitions had not ended after 120 s. It took 82 s without the snapshots' flushes, and 62 s with shared flushes too.
- **Tests:** `TestFullSnapshotNeedsNoFlush` and `TestCallersThatWaitForAFlushShareTheNextOne` in internal/storage/engine.
- **Cost:** none measured.
- **Wrong guesses:** the waits of DISK-6, and a rolled-back replica that applies a split again. The reproduction failed after network faults alone.
