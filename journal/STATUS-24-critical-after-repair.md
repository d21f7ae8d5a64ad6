# STATUS-24: the verdict stayed critical after a damaged record was restored

**Found by** an independent tester of the operator's tools.

**Symptom.** 70 s after the documented repair, `damage list` was empty and the verdict was still critical. Damage that only `damage list` had found did not reach the verdict.

**Cause.** Only a finished scrub changed a node's count of damaged records, and the next one was about a day away.

**Fix.** A scrub stores the ranges of users in which it counted damage. While the count is not zero, the node verifies those ranges again every 15 s, or after 20 times the duration of the last recount.
That covers every way in which a record is replaced or becomes readable. `damage list` requests a scrub when it finds damage, as a read does.

**Test.** `TestDamagedCountFollowsTheReplacementOfRecords`.

**Cost.** At most a twentieth of the time goes to recounts while damage exists, and each one logs the damage again. `scrub.json` has two more fields.

**A regression.** An independent tester of the fix stopped one blob node for 25 s, and the verdict became healthy while a photo was still lost. The recount took a failed lookup of chunks for a page without damage.
Such a page is now unfinished. An unfinished scrub never lowers the count either, and a node that has counted damage looks up chunks in its next scrub even as a follower. The count can therefore stay too high
while a node that a scrub needs is down. `TestDamagedCountSurvivesAFailedChunkLookup` covers it.
