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
| Keep a deleted key's date in its tombstone | Replicas purge tombstones at different times, so they would diverge. The state keeps 256 such dates. |
| Ignore an `If-Modified-Since` in the future | The 304 returns once the clocks reach that date. |

**Limits.** The order is lost for a key whose future date has left those 256, or was written by release 0.5.0, which keeps it encrypted.
