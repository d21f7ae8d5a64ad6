# OBJECT-62: the change feed destroyed the version whose expiry it committed

- **Found by** an independent tester of the features of 0.6.0, without any fault.
- **Symptom:** in a versioned bucket, a photo below the delete marker of an `Expiration` was listed, but its GET got 500, and its chunks were freed 30 s later. `status`, `damage list` and backups reported nothing.
- **Cause:** a feed page had each record's value but not its `BlobRefs`. The gateway took that for a complete record, and wrote it back as the noncurrent version.
- **Fix:**
  - `PutRecord` refuses a record that is summary-only, or whose manifest and `BlobRefs` differ. The expiry reads such a record again, which covers storage nodes of 0.6.0.
  - Pages keep the `BlobRefs`, which covers gateways of 0.6.0.
  - `Record.IsMissingBlobs` recognizes a broken record without its key: it has no blob, and its size exceeds its value. The scrub, `damage list` and `backup verify` report it.
  - The repair phase of a restore reads the records too, unless it has `--lost-only`. It gives a broken record the blobs of the same write in the backup, and replaces a record that is damaged on every replica (K37). The put is conditional, and keeps the record's expiry and stamps. It never takes an earlier write, or earlier tags.
- **Wrong first design:** refusing every record without its `BlobRefs` blocks all writes of a key that is already broken, because each moves that version. A record that storage itself has in that form may now move within its object.
- **Limit:** a multipart object that is smaller than its own encrypted headers and tags looks like an inline one without the key. Only `backup verify --decrypt` reports it. A restore recognizes it by the blobs that the backup has of the same write.
- **Test:** `TestVersionThatTheFeedHasBrokenIsReportedAndRepaired` in test/gateway, which starts with 0.6.0, `TestDefaultRestoreReplacesADamagedRecordAndKeepsNewerWrites` in test/manifests, and both scripts of the tester.
  Every simulation now searches all logs for a write without its `BlobRefs`. Its feed scenarios alternate bodies on both sides of 64 KiB, and read every version at the end. With the fix reverted, `TestFeedReportsTagsExpiryRestoresAndMerges` fails. The model test orders its comparisons by seed, and one of them is the first pass of a new device. Twelve random seeds of 40 steps did not find the reverted fix, so a fixed script, `expiry`, now does.
  Moving the old device's comparison first failed on a correct cluster, because an expiry is a change only once it is committed.
- **Cost:** a restore reads the existing records of its users once. A feed page grows by the `BlobRefs`.
