// Package auth authenticates a request by Signature Version 4 or 2, in its headers, its URL or a POST form, and
// checks the permissions of its access key and the scope of its temporary credentials.
//
// # Permissions
//
// Each route needs these permissions of an access key. Temporary credentials admit a route only where that is stated.
//
//   - Reading and listing objects, the change feed: read. Temporary credentials: within their prefix.
//   - Writing and deleting objects, multipart uploads, POST forms: write; copies also need read; ListParts takes
//     either. Temporary credentials: within their prefix.
//   - HeadBucket, GetBucketLocation: any permission. Temporary credentials: for their bucket.
//   - ListBuckets, reading bucket settings, usage, the feed of changed users: read.
//   - Creating users, changing bucket settings, starting a migration: write.
//   - AssumeRole: read or write.
//   - KMS Encrypt, Decrypt and GenerateDataKey, signed for that service: crypto.
//   - DeleteBucket, requesting erasures: erase.
//   - Cancelling erasures: admin, or erase for its own.
//   - Receipts and user states: erase or audit.
//   - Setting and releasing holds: hold. Reading held versions also needs read.
//   - Reading the records of returned replicas: admin, hold and read.
//   - Listing schedules and holds: erase, hold, audit or admin.
//   - Events and the receipt log: audit.
//   - Status, nodes, partitions, the lists of backups and restore points, reading bucket defaults: admin or audit.
//   - Access keys, tokens, the authority, backup jobs, damage checks and deletions, traces and top, quotas, every
//     change to the cluster: admin.
//   - The trust file: any permission.
//
// Temporary credentials also need their parent key's permission. A presigned URL admits only the operation that it was
// signed for. A revoked key, its grants, and expired grants admit nothing. Health checks, CORS preflights and the
// metrics port need no credential; that port serves profiles to loopback clients only.
package auth
