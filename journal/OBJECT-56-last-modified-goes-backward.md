# OBJECT-56: partitions date writes

- **Found by** an independent tester of clients. After a storage outage of 6 s, a version was dated 4 s before the one that it replaced, and `If-Modified-Since` got 304. A gateway whose clock was ahead had the same effect.
- **Cause:** the gateway dated a version before the commit. A plain PUT reads nothing, so its commit could wait and then replace a later one.
- **Fix:** the leader overwrites a time in the batch header with its own clock, limited to the cluster time. `Apply` keeps the running maximum, and stores it in the index entry as `WriteAttributes`.
  The reply carries it for CopyObject, and the session keeps it for a retry. Snapshots, backups, restores and holds copy it.
- **Tests:** `batchtime_test.go` in internal/storage/partition, `TestLastModifiedIgnoresTheGatewayClock`, and the model test, which compares each version's date after every step.
- **Cost:** 8 bytes for each batch, 7 for each index entry and 14 for each session. No read, lock or round trip was added. Throughput was not measured. Product code: 383 lines added, 70 deleted.

| Option | Outcome |
|---|---|
| A commit deadline, after which the gateway dates the write again | Built and undone. On a saturated link every queued PUT was refused: 113 successes and 1,176 503s, against 2,444 and none. It did nothing about a fast gateway. |
| Raise the time to that of the replaced version | It needs a read for each PUT, and an equal time still gets 304. |
| Patch the time into the plaintext label of the record | Every copy would carry it for free. But the payload is in the log before `Apply` knows the maximum. |
| Count a version's age from the new time too | A write that crosses midnight in flight would expire on another day than its PUT reported. The age still counts from the summary's time. |
| Report the earlier of the stored time and now | A gateway that is behind would report a date that changes between reads, and `If-Unmodified-Since` with it would fail. |
| A maximum that never falls | After the correction of a majority that was a year ahead, all writes would share one date for a year. A step back of over 15 minutes reset it at first; see below. |

**Limits.** Two writes in one second have one HTTP date. After a change of leader, dates can stand still for up to the 1 s by which the former leader's clock may be ahead.

## Steps of the clocks

An independent tester corrected clocks that were all ahead, and got 304 after an overwrite in two ways. A storage node limited its correct clock by a reading of the cluster time that was up to a minute old.
And after a step of under 15 minutes, all writes shared the partition's maximum. A longer step had a third fault: an overwrite was dated before the version from before the correction.

- **Fix:** a leader uses its own clock if the gateway's reading confirms it, and fetches a reading that the gateway contradicts. The partition's time follows every step back of over 1 s.
  Until it has passed the old maximum, a write reads its key's entry, and dates itself a second after a future date. The gateway then reads the date back, because the reply has one time for a batch.
- **Tests:** `TestCorrectionOfAllClocksAffectsOnlyKeysWithFutureDates`, `TestWriteFollowsTheFutureDateOfARestoredRecord`, and `TestStepOfAllClocksMisdatesNoWrite` in the simulation.
- **Cost:** no read while no date is in the future. Throughput was not measured.

| Option, rejected on paper | Reason |
|---|---|
| A partition clock that runs at half speed until it is right | After an error of a year, every new object is misdated for two. |
| Raise the time of the whole batch | Unrelated keys get future dates, and pass them on. |
| Add a second for each write, without a bound | A key that is written often runs further ahead. The bound is the time that the old clocks would show. |
| Keep a deleted key's date in its tombstone | Replicas purge tombstones at different times, so they would diverge. The state kept the last 256 such dates at first; see below. |
| Ignore an `If-Modified-Since` in the future | The 304 returns once the clocks reach that date. |

## Future dates of deleted keys

The state kept the future dates of only its last 256 deleted records. The deletion of a version by its ID lost the date too, if an earlier version became current.

- **Fix:** the index keeps such a date in an entry of its own, under the user and the object ID, and the list in the state is gone. Snapshots and splits carry the entry, and it goes with the user's other entries at an erasure.
- **Test:** `TestWriteFollowsTheFutureDateOfEveryReplacedRecord` deletes 300 keys and reverts one, and then writes them through a leader that came from a snapshot.
- **Cost:** none while no date is in the future. Until then, a write of a current version makes three lookups in place of one. An entry stays after its date has passed, so there is at most one for each object that had a future date. Throughput was not measured.

| Option, rejected on paper | Reason |
|---|---|
| Fold the evicted dates into one maximum | Every new key of the partition would get that date, which can be a year ahead, and would keep it through its overwrites. |
| One maximum for each user | The same for that user's new keys. |

## Future dates of release 0.5.0

Such a date is only in the encrypted summary, so a partition cannot follow it even if it reads the entry.

- **Fix, where the gateway reads the previous version anyway** (a versioned bucket, or a condition): it dates the write a second after that date. The partition sees the new date, and keeps the order from then on.
- **Test:** `TestWriteFollowsTheEncryptedFutureDateOfTheVersionThatItRead` in internal/gateway/objects. No test writes the record with release 0.5.0 itself.

**No fix exists for a write that reads nothing.** Take two histories, in which a plain PUT at time T replaces a version of release 0.5.0. In the first, that version is dated F, after T, and a client has cached it. In the second, it is dated before T,
and a client fetches the new version at time F. Both clients later send `If-Modified-Since: F`. The first needs 200, and the second 304. The histories differ only in the ciphertext that the PUT has replaced, so something must decrypt it first.

| Option, rejected on paper | Reason |
|---|---|
| Read the previous version in each PUT | It adds a round trip to every write, for as long as any record of 0.5.0 exists. |
| Decrypt every summary before version 5 is enabled | The upgrade would wait for a scan of all objects, with every user's key. Gateways below version 5 keep writing such dates during the scan. |
| Store the date in the attributes when a GET sees it | A read would write, and a client that cached the date before the upgrade is still not covered. |
| Answer 304 only for the exact date | S3 answers 304 for any later date, and clients that send their own time rely on that. |
| Do so only for dates up to 15 minutes after the upgrade | A signature limits a gateway's clock only against the client's, and SDKs adopt the server's time. |

A conditional deletion, or one by version ID, reads the date too. It sends it as `ReplacedMillis`, and the partition keeps it like the future date of any deleted key.
`TestWriteFollowsTheFutureDateOfADeletedLegacyVersion` in test/gateway writes the versions with release 0.5.0 itself.

**Limits.** The order is lost if a plain deletion or a plain PUT replaces a future date of release 0.5.0, or if that release replaced it.

## Keys deleted before the correction

While the clocks are ahead, no partition can know that a date is in the future, so a deletion keeps nothing. The key's next version had an earlier date, and `If-Modified-Since` with the first date got 304.

- **Fix:** at a backward step, the partition notes the range of dates that it has given and that now lie ahead. Each version that it dates before the end of that range stores the range as `EarlierDates`, and counts as modified since any date in it. `Last-Modified` stays correct.
- The range starts where the clocks landed when they jumped ahead. The partition knows that from the pause between two batches, if it exceeds a minute. Otherwise the range starts at the corrected time.
- A key that still has a future date is dated after the range, and needs none.
- **Tests:** `TestDateOfAKeyDeletedBeforeAClockCorrectionValidatesNoLaterVersion` in the simulation, `TestWriteAfterAClockCorrectionCarriesTheDatesOfDeletedVersions` and `TestEarlierDatesCoverEveryDateThatTheTimeHasNotReachedAgain`.
- **Cost:** no read. 10 bytes for each version that is written before the clocks have caught up, and about 15 in the state. Throughput was not measured.

| Option, rejected on paper | Reason |
|---|---|
| Only an upper bound, below which no date gets 304 | After an error of a year, no object of the next year would ever get 304 for its own date. |
| That bound, but 304 for the version's own date | The deleted version may have had the same date. |
| A permanent entry for each deletion | The index would grow with every deleted key. |
| The range in place of the entries for deleted keys | It does not cover restored dates or those of release 0.5.0, and `Last-Modified` would fall for more keys. |

**Limits.** A version whose own date is in the range never gets 304 for that date. `If-Unmodified-Since` and `If-Range` accept that date, although a deleted version may have shared it, as two writes in one second do. If the former did not, a client that reads the date and retries would never succeed.

## Restored partitions

The range was only in the partition's state, and the dates of deleted keys only in its index. After a restore, a new version had neither, and the deleted date got 304.

- **Fix:** a backup stores a `DateHistory` with each copy position: the last date that a deleted version may have had, and one earlier range without any. `CommandBeginFill` sets the partition's time to that date.
  The next batch is then an ordinary backward step, or none. That covers a backup from before or after the correction, and a correction after the restore.
- **Test:** `TestFutureDateOfADeletedKeyValidatesNoVersionAfterARestore` in the simulation, with those three orders and a key that was deleted after the correction.
- **Cost:** about 70 bytes for each copy position, and 2 to 10 in the state. Throughput was not measured.

That test failed once on a busy machine, in the safe direction: the range began at the corrected time, so the new version's own date got 200. It did not repeat in 60 runs.
One way to that state is a late batch with the wrong clocks' time, after which the correction is a second step. The partition now keeps the rest of the skipped range across a step, and a unit test covers that order. Whether it was the cause is not proved.

| Option, rejected on paper | Reason |
|---|---|
| Back up the entries of deleted keys | It needs a new kind of item in every layer, restore and damage report, and misses keys that were deleted before the correction. The range costs only a 200 in place of some 304s. |
| Let the filler compute the range from its clock | It would miss a correction after the restore. |

**No fix exists for a version that was written after the backup.** Take two histories that differ only in whether such a version was written and cached. After the loss of its partition they have the same
state, but a request with its date needs 200 in one and 304 in the other.
