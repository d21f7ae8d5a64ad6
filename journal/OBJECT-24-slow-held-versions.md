# OBJECT-24: `hold export` failed at a round trip of 30 ms

**Found by** an independent tester who checked recorded histories.

**Symptom.** With 250 writes during a hold, the export timed out, and `GET held-versions` listed versions that were still visible.

**Cause.** Each of a page's 256 records took up to three reads in sequence, and any error, the timeout included, counted as "not visible".

**Fix.** The checks run 64 at a time. Only an absent or damaged version counts as not visible, and other errors fail the request. The scan for expired records before the first page reads 4,096 records per round trip instead of 256.

**Test.** `TestHeldVersionsOmitVisibleOnesAcrossZones` in test/gateway.

**Cost.** None. That scan still has to fit one request's timeout.
