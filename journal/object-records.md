# Objects, versions and expiry as records

## Problem

The disk bounds the write rate, and an index lookup costs as much as an insert (14 and 15 µs). So a plain 1 KiB PutObject must be one small record written without a read, while the same layout carries versions, multipart uploads and conditional writes on a store that sees only ciphertext.

## Bytes per object

A note with a 14-byte name and a content type has 95 bytes of overhead beside its 16-byte key (`BenchmarkEncryptNote`): 17 of format and salt, 32 of tags and 46 of fields. Storing the ETag in binary saves 16 bytes, and a table of common header strings saves 36.

Sealing took 7.2 µs and 14 allocations at first. The compiler had inlined `keymem`'s HMAC into its caller in another package, where the digest escaped to the heap inside `secret.Do` and took a runtime lock. Preventing that inlining gave 3.1 µs and 3 allocations.

## Versions

| Option | Outcome |
|---|---|
| One record per version, written blind; the newest storage revision is current | One round trip, but every read becomes a scan, and a restore or a tag change assigns new revisions, which would reorder versions. Rejected on paper. |
| The same, ordered by the gateway's clock | Not linearizable between gateways with skewed clocks. |
| A current record, replaced by compare-and-swap while the old version moves to its own record | Chosen. Reads stay one lookup. A versioned write costs a read and writes an inline predecessor again. |

A version ID starts with its inverted sequence number. Tools that delete each page of versions before asking for the next send a marker that no longer exists, and the ID alone must say where to resume.

## Expiry

A sweep by gateways would need the key of each of 40 million users to find the few with expired versions or uploads. Each record carries a plaintext expiry time instead, which storage nodes act on during their own index scans. The price is that a changed lifecycle rule rewrites the bucket's noncurrent versions, and that `NewerNoncurrentVersions` is not supported.

## DeleteBucket

Checking for emptiness and then requesting the erasure loses a write that is acknowledged in between. The commit that checks also marks the bucket closed in its configuration, whose revision every write already carries. Reopening after a timeout was rejected because a paused gateway could still send its erasure request.
