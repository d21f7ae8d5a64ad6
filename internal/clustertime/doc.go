// Package clustertime derives the time of a cluster from the clocks of its key nodes.
//
// While most of those clocks are right, the true time is in an Interval. It is narrow, except when only a bare
// majority of the key nodes runs and one of its clocks is wrong. The key nodes cannot tell which one that is, and an
// earlier agreement does not tell either, since that may have been wrong. So each use takes the bound that is safe
// for it, and the clocks of the gateways choose an estimate between the bounds, for timestamps only.
//
// # Uses of the bounds
//
//   - Lower bound: Starting due erasures, expiring versions, pruning backups.
//   - Upper bound: Starting delays, and the day that a restored version gets.
//   - Estimate: Dating requests, events, writes and backups.
//
// The bounds differ by milliseconds, unless only a bare majority of the key nodes runs and one of its clocks is wrong.
// The clocks of the gateways then choose the estimate between them, and until that clock is corrected or another key
// node returns:
//
//   - If it is behind, due erasures and expiry wait.
//   - If it is over 15 minutes ahead, requests that start a delay get 503: `erase --after`, DeleteBucket, changes of
//     the minimum delay, and erasures under one.
//   - If the gateways' clocks are wrong too, dates can be wrong by up to its offset. With no gateway running, backups
//     may wait.
//
// After the correction of clocks that were ahead, new keys get the correct time. A key with a future date gets one
// that is a second later with each write, until the clocks have passed it. That also holds for a key that is deleted
// in the meantime. docs/reference/known-issues.md names the exception. A key that was deleted before the correction
// starts again at the correct time. A version that is written before the clocks have caught up therefore counts as
// modified since every date that the wrong clocks gave, also after a restore from a backup that was created since. If
// its own date is among those, `If-Modified-Since` with that date gets 200 in place of 304, and `If-Unmodified-Since`
// passes.
//
// # Nodes with a wrong clock
//
//   - Key node: Beyond 15 minutes, it hands over its leaderships within seconds. Requests get the majority's time. So
//     do receipts, if the node has reached that majority since its start.
//   - Storage node: It dates writes by its own clock, limited to the cluster time unless the gateway confirms that
//     clock. It deletes an expired version only once the cluster time has passed its expiry too. An S3 repository may
//     refuse its signatures, which can fail a backup. Beyond the 30 days of a certificate, or 7 days behind, it is
//     down.
//   - Gateway: It expires versions and dates rule changes by the cluster time, unless its own clock is within 1 s of
//     that. It starts the age of a version, and expires presigned URLs, forms and temporary credentials, by the later
//     of the two. Beyond 15 minutes it refuses signed headers with `RequestTimeTooSkewed`, fails `/readyz` if at least
//     half of the gateways have the cluster time, and neither changes default rules nor applies them to existing
//     objects. That far ahead of the cluster time, it answers 503 to requests for versions that it considers expired,
//     bucket deletions, changes of rules or versioning, and listings of uploads or of a bucket that has or had
//     lifecycle rules. That far behind, it answers 503 to writes to a bucket with rules, and to those that start the
//     `--noncurrent-version-days`.
package clustertime
