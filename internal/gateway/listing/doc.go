// Package listing answers sorted, linearizable listings from decrypted names.
//
// Storage orders a user's records by a keyed hash, so the first listing scans
// and sorts them all. Later pages apply only what changed since, which also
// takes every page through the user's fence. For a user too large for the cache, a
// directory locates the records of each page. A user too large even for that is
// indexed one window of names at a time.
//
// # Limits
//
// The first scan reads up to four ranges of IDs at once, and a busy gateway gives it a quarter of its cores. Every
// page is a snapshot of one moment. If a page would hold due entries, the gateway expires them, 64 at a time, and asks
// for the changes again.
//
// --listing-cache-bytes (default 1 GiB) bounds the cache, which holds at most 32,768 users. One index may take half,
// which is about 3 million objects by default. A larger user gets a slower index, and a page may then be shorter than
// max-keys, especially with a delimiter:
//
//   - Up to about 35 million objects, a directory divides the names into segments, and keeps 8 bytes of each record's
//     key. A page fetches the records of its segments and then the changes since, in three round trips.
//   - Beyond that, or below cluster version 5, the index holds one window of names at a time, and each other window
//     costs a scan.
//
// ListBuckets pages through the key service in the order of the users' hashes, not by name. With a prefix, a page may
// be empty and still have a continuation token.
package listing
