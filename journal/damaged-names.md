# A record whose name is damaged on every replica

An object's name is stored only in its encrypted record, and a listing decrypts every record of the user. One unreadable record therefore failed each listing of
the bucket and each `hold export`. `damage list` printed only an object ID, which no S3 request accepts, so without a backup the bucket could never be listed again.

| Option | Result |
|---|---|
| Omit the record from listings | Rejected. S3 has no partial listing, and `aws s3 sync --delete` would remove the client's copy, which may be the last. |
| List it under an invented key | Rejected. The real key is still omitted. |
| Fail the listing until an operator deletes the record by its ID | Chosen, as `damage delete`. It also covers versioned buckets, where a write must first read the damaged current record. |

`hold export` has a way to report a partial result, so it uses a scan that returns damaged records without their payload, and names them. No option was timed:
the scan takes its slow path only after a checksum has failed on every replica.
