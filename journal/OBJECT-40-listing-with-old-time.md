# OBJECT-40: a listing showed an object after its expiry

- **Found by** an independent tester of request histories. A listing whose gateway paused for 1.2 s showed objects that a rule with a past date had expired at their write.
- **Cause:** the listing read the clock before it waited for the index and scanned, and compared newer records with that time.
- **Fix:** a page reports the next time at which it would differ. The gateway reads the clock again afterwards, and repeats the page if that time has passed.
- **Test:** `TestListingIsRepeatedIfAnEntryExpiresDuringItsScan`, and the tester's script.
- **Cost:** one more scan of the changes, only if an entry of the page expires during the listing.
- **Rejected:** reading the clock only after the scan. That hides an object whose tag was removed between the scan and its expiry.
- **Regression,** found by an independent tester of the fix: for a user above the listing cache, another listing replaced the window between the attempts. Each was then a full scan that
  crossed the next expiry, without a bound. A repeat now keeps the index's lock, and ends as soon as its scan finds no change. If the user's records change and an entry
  of the page expires during each of 8 repeats, the listing gets 503. Test: `TestRepeatsOfAListingAreBounded`.
