# OBJECT-31: 64 changes of the rules brought back an expired object

- **Found by** a review of the journal's limits, and shown with real processes. An object expired at midnight, 66 changes of the bucket's rules followed within 5 s, and its 404 became 200.
- **Cause:** a passed time stands only while the history has its generation. The pass after a change skips expired records, and the storage node had not freed this one yet.
- **Fix:** once a history is more than half full, a pass that meets an expired record deletes the user's expired records.
- **Test:** the end of `TestExpiryOverDays`. Without the fix it fails only if the changes outrun the storage node's own deletion.
- **Cost:** a second scan in that case.
- **Still open:** 64 changes of the defaults do this to a user whom neither a sweep nor the storage node, which looks every 15 s, reaches meanwhile. The case in test/knownissues
  shows it with 10,000 users. Refusing changes until a sweep has finished was rejected: a wrong rule could then not be removed for hours.
