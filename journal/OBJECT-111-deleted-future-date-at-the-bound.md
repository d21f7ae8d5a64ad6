# OBJECT-111: a new version got the second of a deleted future date

- **Found by** CI on a busy machine: `TestWriteFollowsTheFutureDateOfADeletedLegacyVersion` got a wrong 304, once.
- **Cause:** a partition bounds its future dates, so that a busy key does not run ahead. The first future date of release 0.5.0 that a deletion reports puts that bound into the next second.
  A second key whose date lay in that next second, just below the bound, then got the bound as its new date, which is the same HTTP date. A partition's test showed that with dates 100 ms apart. That CI's run had such dates is inferred.
- **Wrong guess:** that the restarted gateway did not know the cluster version yet. It learns that with its first map.
- **Fix:** a deletion reports the date plus one second, as an overwrite already did. A partition never dates a successor before what was reported. A change of the bound would have changed `Apply`.
- **Test:** `TestDeletionReportsALaterSecondThanTheEncryptedFutureDate` in internal/gateway/objects.
- **Cost:** such a successor is dated up to one second later.
