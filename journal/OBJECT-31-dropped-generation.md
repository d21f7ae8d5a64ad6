# OBJECT-31: 64 changes of the rules brought back an expired object

- **Found by** a review of the journal's limits, and shown with real processes. An object expired at midnight, 66 changes of the bucket's rules followed within 5 s, and its 404 became 200.
- **Cause:** a passed time stands only while the history has its generation. The pass after a change skips expired records, and the storage node had not freed this one yet.
- **Fix:** two parts, for a bucket's rules and for the defaults. Once a history is more than half full, a pass stores an expired record's time as fixed, so that it needs no generation.
  And from the 63rd generation on, a change gets 503 if no complete pass has followed the last 30. One generation stays free for the removal of all rules, so a wrong rule can always be stopped.
- **Tests:** the end of `TestExpiryOverDays`, `TestPassedExpiryOutlivesItsGeneration` and `TestChangesOfDefaultsAreRefusedBeforeAnUnsweptGenerationIsDropped`.
- **Cost:** one index update for such a record. After a burst of changes of the defaults the next one waits for the sweep, which takes at least 40 s, and does not end while a user is unavailable.
- **Wrong guess:** the first fix only made the pass delete expired records. The defaults could change 64 times before their sweep reached a user, and a pass may not delete while replicas from before a restore can return.
- **Rejected:** a history without a limit, because every node fetches that of the defaults with each update of the map.
