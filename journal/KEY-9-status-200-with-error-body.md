# KEY-9: an error document with status 200 ended a listing of the repository

- **Found by** a review of the code, and shown with a mock S3 server. `key-service recover` lost archived users and exited with 0. During an election, the same reply marked the archive as rolled back, which stopped receipts.
- **Cause:** the S3 library decodes any XML document as an empty last page. It also takes any 200 for a stored or deleted file.
- **Fix:** the repository's HTTP transport requires the root element `ListBucketResult` in a listing, and an empty body after a PUT or DELETE. Anything else is a transient error, and is retried.
- **Test:** `TestStatus200WithUnexpectedBodyIsRetried`.
- **Cost:** each page of a listing is held in memory before it is decoded.
