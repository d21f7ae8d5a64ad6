// Package repository stores the immutable files of data backups and of the key
// archive in a directory or in an S3 bucket.
//
// # S3 requests
//
// The endpoint has no path. Requests go to its host, or for a public Amazon endpoint to that of the bucket's region
// (dual-stack only if the endpoint is), and never to the target of a redirect.
//
// The client handles each response as follows.
//
//   - 404 `NoSuchKey`, or 403 for a key that a listing lacks: Reports the file as missing.
//   - 403 `InvalidObjectState`, from an archival storage class: Reports the file as damaged.
//   - Throttling: 503, 429, or a code such as `SlowDown` or `ThrottlingException` with any status: Retries for 15
//     minutes, and obeys `Retry-After` up to a minute (the key archive's writer: 2 s).
//   - No byte for 10 s: Retries, and doubles that timeout up to 80 s.
//   - Another 5xx status, 307, 408, 409 `OperationAborted`, a reset, an error page with status 200, or a 404 without
//     an S3 error document: Retries for 30 s.
//   - Anything else: Fails at once.
//
// Each new byte of a file and each page of a listing, even an empty one, resets these limits. A download or a listing
// continues where it broke. After a failure the job tries another node.
//
// Storage nodes create files with If-None-Match, and store the repair of a damaged file under a new name.
//
// # Directories
//
// A node writes nothing while the cluster's marker file is missing, as on an empty mount point.
package repository
