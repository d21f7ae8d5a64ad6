# K29: the feed of changed users at a large scale

**Found by** calculation, in [the feed's design](changed-users.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 40 million users, the first request would get 503 for about 9 minutes. | Only a request built the user index. | From 200,000 users on, the key leader extends it by itself, by at most about 20,000 users a second. | `TestLargeClusterBuildsItsUserIndexUnasked` |
| With 50 scattered unavailable partitions, a worker got the same users again and again, and never the others. | A cursor has 28 ranges. Joining them lowered their marks, so the pass took them for unfinished. | Such a cursor also holds the pass's mark and the storage ID that it has reached. | `TestPassesContinueWhileManyScatteredPartitionsAreUnavailable` |

**Cost.** A cluster without workers now stores about 21 bytes a user in the key service. That was not run at full size. After an upgrade, a request can still get 503 until the index has caught up.
A gateway of 0.6.0 refuses a cursor of the new form, which exists only while that many partitions are unavailable.

**Not changed.** One worker gets about 70,000 users a second. If more change, its passes grow longer until enough changes coalesce, and it misses none. Dividing the feed among workers would be a new interface.

## The background build cost a quarter more CPU

**Found by** [the comparison with 0.6.0](cost-of-the-fixes-0.7.0.md). **Cause:** the leader recovered each storage ID from the listing, by unwrapping the user's key and its nodes and
decrypting her entry, and each replica asked Pebble whether she was erased. In profiles that took about 7 µs a user on the leader and 2.4 µs on each replica.

**Fix.** From cluster version 6 on, `CreateUsers` carries the storage IDs, which the leader has at hand, so no backlog forms. `Control.IndexedSuffixStart` is where those creations began.
It changes once, so that a creation does not rewrite the control record. `TestCreationIndexesItsUsers` and `TestIndexStepsCoverOnlyCreationsWithoutEntries` cover it.

The table sums five key nodes, in three alternating runs on a machine with a load average of 10 to 170. Each run created a million users, and then had 500 uniform writes and 556 erasures a second for 9 + 30 s.

| Build | CPU in the 30 s, s | MB written to files and sockets in them | CPU since the start, s |
|---|---|---|---|
| No index | 24.3; 18.6†; 17.4† | 450; 827†; 825† | 85; 83; 85 |
| Background build, unfinished at the end | 30.6; 20.6; 32.3 | 503; 480; 501 | 103; 88; 106 |
| In `CreateUsers` | 23.5; 14.2; 18.5 | 437; 396; 412 | 105; 88; 88 |

† Each node flushed about 100 MB, the rest of the creations, within the 30 s. In the other runs that flush came earlier.

So a part of the cost has moved into the creation. In three pairs that ran at the same time, creating 500,000 users took 32.6, 27.0 and 34.2 s of CPU instead of 29.6, 23.4 and 31.5, and 1, 13 and 14% longer.
The background build wrote under 3 MB/s, and the profiles show no compaction, so **it does not explain a write p99 of 188 ms**, which that machine could not measure.
The flush is another suspect: five nodes write 500 MB to one disk at once, at a time that depends on the length of their log.

An upgraded cluster still indexes its earlier users in the background, once and at that cost.
