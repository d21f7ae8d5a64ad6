// Package lookup creates, finds and lists users in a state whose root is open.
//
// Each user ID is stored once, encrypted under that user's key and padded to 16 bytes, for ListBuckets and the feed of
// changed users (internal/gateway/changedusers).
package lookup
