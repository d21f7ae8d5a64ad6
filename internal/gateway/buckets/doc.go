// Package buckets implements the S3 operations that create, list, configure and delete buckets.
//
// # Deleting a bucket
//
// DeleteBucket closes the bucket to writes, confirms that it is empty, and then schedules the erasure, so a racing
// write is never acknowledged and then erased. A request that finds the bucket closed asks the key service whether
// that erasure is still scheduled, and reopens the bucket if it was cancelled. Open multipart uploads are aborted
// last, so a refused request leaves them and reopens the bucket. If DeleteBucket ends in a 503 without scheduling the
// erasure, the first write after 10 s has the key service refuse it for good, and reopens the bucket. An attempt that
// arrives after a later one of the same access key has scheduled the erasure gets 503, so it undoes no cancellation.
package buckets
