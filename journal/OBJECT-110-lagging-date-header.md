# OBJECT-110: a lagging `Date` header got a repeated DeleteBucket refused

- **Found by** CI: `TestLateDeleteBucketUndoesNoCancellation` failed once, with a 503 for its last DeleteBucket.
- **Cause:** a timer refreshed the header every 250 ms, so it could name the previous second. The AWS SDK for Go derives its signing time from that header.
  It therefore signed a DeleteBucket a second before an identical earlier one, and the key service refused it as superseded. A retry would have succeeded.
- **Wrong guess:** that the request looked older than the cancellation between the two. DeleteBucket has a second of tolerance for that, and 600 cancellations with a DeleteBucket just after them did not fail.
  With the first DeleteBucket at the start of a second, 7 of 16 tries failed.
- **Fix:** each response reads the clock, and formats the header if the second has changed.
- **Test:** `TestDateIsNoEarlierThanTheRequest` in internal/gateway/s3api/httpserver.
- **Cost:** one reading of the clock for each response.
