# DISK-20: repair exceeded its limit in the strict long fault run (partly fixed)

- **Found by** `TestLostDisks` with seed 3395887163. On a loaded machine it failed again, with only 1.2 GB in volumes; the repair before that took 104 s.
- **Cause:** a repair kept six chunks in flight, whatever their size. With small chunks each sync stored three, and under foreground I/O a device runs one repair operation at a time.
- **Fix:** the limit is now the bytes of six full chunks, so the memory is the same and small chunks share a sync.
- **Test:** `TestRepairStoresManySmallChunksWithOneSync` in test/blobs. 600 chunks took 201 syncs before, and at most 85 now.
- **Still open:** with the fix, the same seed passed 21 of its 40 faults and was then stopped, because it shared the machine with other tests. Its first repairs took 6 to 12 s, and its last about 90 s. A later run beside two other test suites, at a load average of 100 to 470, failed in fault 34. After 2 minutes, 27 of 131 volumes with 7.3 GB were left, and 4 were moving. The data grows throughout that run, and the limit does not. On an almost idle machine the load writes more. That run passed 23 faults, with up to 85 s from one to the next, and was stopped because it had used about 40 GB and was filling the disk. No complete run exists, and its history is unchecked.
