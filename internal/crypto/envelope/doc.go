// Package envelope defines how a user's objects are named and encrypted on
// storage nodes.
//
// No function retains the user key or anything derived from it. A ciphertext
// that is malformed or fails authentication gives an error that matches
// wire.ErrCorrupt.
//
// # Object format
//
// H(label, x) is HMAC-SHA-256 under the user key of label || 0x00 || x. The cipher is AES-256-GCM without additional
// data. Integers are unsigned varints unless a width is given, and a string follows its length. TestVersion1Vectors
// holds test vectors.
//
// # Records
//
// An object ID is the first 16 bytes of H("shredstore object v1", name).
//
// The records have these keys:
//
//   - Current version or delete marker: object ID.
//   - Noncurrent version: object ID, "v", version ID (16 bytes; zeros for the null version).
//   - Multipart upload: object ID, "u", upload ID (16 bytes).
//   - Part: object ID, "p", upload ID, part number (2 bytes, big-endian).
//   - Idempotency token: the first 16 bytes of H("shredstore idempotency token v1", token), "p", 18 zero bytes.
//
// Each write of a record draws a 16-byte salt and uses its own key, H("shredstore record v1", 0x01 || salt || record
// key). A record therefore opens only under its own user and record key, and its two fields only together. A version
// with a label opens under both of its keys, so that a restore can move it.
//
// The two fields are:
//
//   - Meta, returned by scans: for a version its label, then 0x01, salt, encrypted summary, with the nonce 0.
//   - Value: encrypted contents, with the nonce 1.
//
// The parts are encoded as follows:
//
//   - The label exists from cluster version 4, and is not encrypted. It is 0x80 for a null version that was written
//     without versioning and never tagged since. Otherwise 0x82 if the encryption uses the current version's key or
//     0x83 if the noncurrent one, the version ID, a null version's sequence, the number of changes of the tags, and
//     the time at which a restore made it noncurrent. The ID must match the summary.
//   - Summary: a flag byte (1 delete marker, 2 multipart, 4 versioned, 8 binary ETag, 16 expiring), name, ETag (16
//     bytes if binary), checksum, size, and modification time in milliseconds. If versioned: version ID, sequence,
//     and the time at which it became noncurrent. If multipart: the upload ID, which makes a repeated
//     CompleteMultipartUpload succeed. If expiring, which only clusters below version 3 write: the time, the rule ID,
//     and a byte that says whether the version then becomes noncurrent.
//   - Contents: headers, tags and blobs (16-byte ID, size), each after its count, then the inline body. A header or
//     tag string starts with a code: below 14 it is an index into commonStrings, otherwise it is the length plus 14.
//
// A bucket's versioning, lifecycle, CORS and tag configuration is JSON, sealed as the inline body of a record with an
// empty key and stored as Meta's length, Meta and Value.
//
// # Blobs
//
// A body of up to 64 KiB is inline. A larger body, and each part of a multipart upload, is a blob with a random ID and
// the key H("shredstore blob v1", blob ID). A blob is encrypted in 64 KiB segments, with the big-endian segment index
// as the nonce, and stored in chunks of 16 segments. The record authenticates the ID, order and size of its blobs, so
// a moved, missing or truncated segment fails the read. A range read fetches only the segments that it overlaps.
//
// A copy decrypts and encrypts again, within a user too. No ciphertext is shared between objects.
//
// # What storage nodes can see
//
// They see a pseudonymous storage ID, the number, kinds and lengths of its records, and when each is accessed. Lengths
// are not padded. Version and upload IDs contain their creation time, and expiry times and labels are in the clear. So
// is whether a migration of the user has ended, or else the random ID of its run.
package envelope
