# ERASE-43: CreateBucket of a suspended user got 200 while the erasure started

- **Found by:** a run of CI, in which `TestTwoGateways/suspension_ends_in_erasure` failed once.
- **Symptom:** on real processes, 5 CreateBucket requests got 200 in 4,828 races. The user stayed erased.
- **Cause:** the command that starts an erasure ends the suspension and stores the tombstone in one write. But `GetTombstone` first asks a Bloom filter and the view's request count,
  and both changed only after that write. A reader in between found neither a suspension nor a tombstone. The filter of request outcomes had the same order.
- **Fix:** keys enter both filters before the write, under a mutex that the start of loading also takes. `GetTombstone` no longer reads the request count.
- **Test:** `TestTombstoneIsVisibleWithTheWriteThatStoresIt` reads from inside the store's write, so it fails in every run without the fix.
- **Cost:** one uncontended mutex for each command. Until the filter has loaded, a cluster without erasures also reads the store for a tombstone.
- **Wrong guess:** that `describeSchedule` reads in the wrong order. Its order was right, and assumed that the tombstone's read sees the store.
