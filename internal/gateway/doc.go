// Package gateway is the gateway role. It connects the S3 protocol layer (s3api) to the packages that implement its
// operations (objects, buckets and admin), and runs the key lease and the sweeper. A gateway encrypts and decrypts
// with leased user keys, keeps all state on storage and key nodes, and writes nothing to disk.
//
// # Packages
//
// docs/design/architecture.md follows a PUT and a GET through the packages below. No package imports one that precedes
// it in its list. This package connects the two lists, whose boundary is model.Backend.
//
// The protocol layer has these packages:
//
//   - s3api: routing, admission, and one handler for each S3 operation.
//   - tracing: Traces, the busiest users and the stage histograms, from each request's api/stages.Record.
//   - s3api/payload: a request's body: framing, ETag and checksums.
//   - s3api/auth: signatures, permissions and the scope of temporary credentials.
//   - s3api/validation: the rules of S3 for names, headers, tags, and lifecycle and CORS configurations.
//   - s3api/incoming: the decoded URL.
//   - s3api/s3xml: writing and decoding XML.
//   - s3api/longwrite: the early response of a slow copy or completion.
//   - s3api/httpserver: HTTP/1.1 connections and their timeouts.
//   - s3api/model: Backend, the values that cross it, and the S3 errors.
//
// The backend has these:
//
//   - admin: the admin routes.
//   - objects: the plan of each commit for objects, versions, multipart uploads and batches; listings and the change
//     feed.
//   - buckets: creating, configuring and deleting a bucket.
//   - sweeper: lifecycle passes in the background.
//   - lifecycle: storing expiry times, and committing the expiry of due records.
//   - transfer: encrypting, streaming and decrypting blobs.
//   - userdata: one request under one user's key: the encryption of records, the bucket's configuration, and the
//     commit with its retries.
//   - cluster: the clients of the other roles; the cluster's version, time and bucket defaults.
//   - keycache, listing, chunkcache: the key cache and lease, sorted listings, and the ciphertext of repeated
//     downloads.
//
// internal/crypto/envelope defines the ciphertext formats, internal/api/sigv4 the signatures, and
// internal/api/admission the queues and the memory limits.
package gateway
