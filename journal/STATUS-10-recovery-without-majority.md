# STATUS-10: `partition recover` reported partitions as recovered that had no majority

- **Found by** an independent tester of the operator's tools, who killed the survivor and ran `key-service recover` while the command waited.
- **Cause:** the command waited only for the state `recovering` to end, and the rebuilt records no longer had it.
- **Fix:** it also waits until each of its partitions has a majority. It exits with 1 if one has none a minute after the last recovery ended.
- **Test:** `TestRecoveryIsCompleteOnlyWithAMajority` in internal/cli.
- **Cost:** none.
