# OBJECT-46: a delayed read answered 404 for an object that never expired

- **Found by** a tester of request histories, by reading. A developer then paused a gateway inside GETs, removed the objects' tags through another before midnight, and resumed it
  after midnight. 32 objects got 404, although their rule never applied to them.
- **Cause:** the gateway compared a record with a clock that it read afterwards. An overwrite or a removal of the rule in between had the same effect.
- **Fix:** the gateway also reads the clock before the record, and repeats the read if a time of the record passed between the two. The search for the version that a deletion
  makes current does the same. Listings already did ([OBJECT-40](OBJECT-40-listing-with-old-time.md)).
- **Test:** `TestDelayedReadDoesNotExpireAnUntaggedObject` in test/gateway, which failed 3 of 3 runs before the fix. The deletion's search has no test of its own.
- **Cost:** one more reading of the clock for each read, and one more read if the object expires during it.
- **Wrong guess:** a first test only held back the replies of storage, and passed without the fix. The gateway had probably repeated the read by then.
