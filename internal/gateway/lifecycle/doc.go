// Package lifecycle applies lifecycle rules to a user's records. Package expiry evaluates the rules; this package
// reads the records and commits the results.
//
// A version exists until a log entry deletes it. Rules and clocks decide only when that entry is proposed:
//  1. A request that finds a due version commits its expiry, and then reads again (expire.go).
//  2. The partition refuses that commit if the record, the bucket's config or the defaults have changed.
//  3. A write stores a hint, by which storage nodes expire what nobody reads, and listings avoid reading tags.
//  4. A change of the rules voids the hints, and a pass stores new ones (pass.go). If its gateway fails, the
//     partition reports the unfinished change, and the controller hands it to another gateway.
//
// Outdated rules or a slow clock can therefore delay an expiry, but cannot cause or undo one.
//
// A version is due once the lower bound of the cluster time has reached its time. These commit its expiry:
//
//   - A read, listing, copy, or conditional or versioned write that finds it due, before it answers.
//   - A write or tag change that makes it due at once, before it answers, if that takes under 3 s.
//   - The partition's leader, about 15 s after the due time. It cannot write a delete marker, so with versioning it
//     acts when the version below the marker is due.
//   - A change of the bucket's rules or versioning, or the sweep of changed defaults, as it visits the version.
//
// An expiry is delayed while a gateway has not heard of a new default rule, which lasts until the end of its lease if
// it is cut off from the key nodes. It is also delayed if the version must become noncurrent and its content is
// damaged.
//
// # Hints
//
// Storage nodes cannot read names or tags, so a hint holds the due times in the clear, and names the generation of its
// rules. A leader proposes the expiry only for a hint of the current generation. Having no key, it only drops the
// value of a version that needs a delete marker, and the next request writes that marker. If the value must stay, it
// only raises the record's revision, so that the change feed reads it.
//
// A version that no rule selects has no hint, so its reads and writes consult no clock. The default rules are in
// memory, and a bucket's own are cached by the revision of its configuration.
package lifecycle
