# LOAD-8: an outage that had ended cut off a slow download

- **Found by** an independent tester of crashes. The connection closed at 8 of 14 MiB, 11 s after the object was readable again.
- **Cause:** a read-ahead kept the error of its only attempt, and returned it when the client reached that chunk.
- **Fix:** `waitForCiphertext` repeats a transient failure for up to 10 s from the moment that the client needs the chunk. The reader now uses the request's context,
  so the stall timeout and a shutdown end it.
- **Test:** `TestDownloadOutlivesAnOutageThatOnlyItsReadAheadMet`.
- **Cost:** none measured.
