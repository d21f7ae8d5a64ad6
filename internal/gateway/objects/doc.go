// Package objects implements the S3 operations on objects, versions, multipart uploads and listings. Each write
// is a plan of conditions and mutations, which userdata.Request.Transact commits.
//
// # Batches and renames
//
//  1. The gateway concurrently reads the current records that the operations depend on, and the record of the
//     idempotency token.
//  2. It plans each write as it plans a PUT or a DELETE. A rename encrypts the source's record under the new name,
//     with the same blobs. With versioning, both versions share those chunks, which are freed with the last one.
//  3. It sends one commit, which requires the revision of each record that it has read, and stores the token. If a
//     record has changed, it starts again.
//
// A batch that only reads, and a refusal, have no commit to confirm their reads, and use readSnapshot instead.
// Neither uses up a token.
//
// # Change feed
//
//  1. The feed runs in passes over a user's object IDs. A pass reports the objects with a revision after the stamp at
//     which the previous pass began, which the partition's change index finds.
//  2. A cursor holds the two stamps, the last object ID, and a keyed hash of the prefix, encrypted by
//     envelope.EncryptCursor.
//  3. Only a gateway can read names, so it applies the prefix. The cost follows all changes of the user, and the
//     first pass reads all of the user's objects.
//  4. For waiting requests, a gateway keeps one call for each user open at the partition's leader. The leader answers
//     when it applies a command of that user, when it splits or loses its leadership, and after two minutes. The
//     gateway then reads the changes again.
//
// # Quotas
//
//  1. A gateway stores each record's content size beside its ciphertext, and sends the user's limits with each
//     commit.
//  2. The first such commit makes the partition sum the user's index entries into a counter, which every later change
//     of a record updates. A usage request does the same for a user with 1,000 records or more, and otherwise only
//     sums them.
//  3. A record from before cluster version 5 has its size only in its ciphertext. The user's first write under a
//     quota, or first usage request, stores the missing sizes. The change feed then reports those objects once more.
//
// If lifecycle rules apply to the bucket, or it has versioning, a usage request first expires the due versions, which
// takes as long as listing them.
//
// # Writes
//
// Every write is one commit that names the revision of the bucket configuration that the gateway assumed. Storage
// refuses an outdated one and returns the current configuration.
//
// The operations take these round trips to storage:
//
//   - PutObject up to 64 KiB, DeleteObject: one commit, without a read.
//   - The same with a condition or versioning: one read, then a commit conditional on the revision read; repeated on
//     a conflict.
//   - Larger PutObject: chunks, up to 8 in flight, then the commit that makes the object visible.
//   - CompleteMultipartUpload: a scan of the parts, then one commit that moves their blobs to the object.
package objects
