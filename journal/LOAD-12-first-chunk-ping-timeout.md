# LOAD-12: a download got 503 when its replicas were silent for half a second

- **Found by** a developer who traced two failures of `TestSlowTransfersFinishInScarceMemory` on a machine with a load average above 300.
- **Cause:** a connection fails its calls once a ping is 300 ms overdue. Record reads, chunk writes and later chunks repeat such a call, but the first chunk
  of a download tried each replica once. Release 0.4.0 has the same code.
- **Fix:** `waitForCiphertext` also repeats a first fetch for which a replica missed a ping. Refused connections, overload and lost chunks still fail at once.
  So does a range of up to 65 KiB, because it would keep its ticket of the gateway's queue (LOAD-6).
- **Test:** `TestDownloadsOutliveShortPausesOfAllStorageNodes`.
- **Evidence:** with all storage nodes paused for 1.2 s at intervals, the original test failed 3 of 4 runs before the fix and none of 4 after it.
  Without pauses it passed 25 runs before the fix. A gateway does not log the cause of a 503, so that of the two failures is inferred.
- **Cost:** a download whose replicas are all unreachable gets its 503 after 10 s, not within a second.
