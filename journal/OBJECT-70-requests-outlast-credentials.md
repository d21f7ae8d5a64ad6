# OBJECT-70: a batch and a feed's wait outlasted their credentials

- **Found by** an independent tester of the guards. A batch with a slow body read and deleted objects 55 s after its credentials had expired. A feed reported a write of 38 s after its URL's expiry.
- **Cause:** the expiry was checked only as of the request's arrival, and the feed's timer started later than that.
- **Fix:** the expiry is checked by the current time after every body but an upload's, after a form's fields, before each deletion of DeleteObjects, between a batch's reads and its commit, and once for every GET and HEAD, after its handler. The same checks look the access key up again, for a GET or HEAD only if it blocks and is 1 s old. Long polls, also those of the HTTP API, end at the expiry.
- **Kept:** an upload or a download that has begun may finish, as in S3. Its head has fixed what it can do, and a revocation still ends it.
- **Test:** `TestCredentialsThatExpireDuringARequestGrantOnlyItsUpload` in internal/gateway/s3api, and both scripts of the tester.
- **Cost:** one more reading of the clock for a read with expiring credentials.
