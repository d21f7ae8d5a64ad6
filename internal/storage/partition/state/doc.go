// Package state applies the committed entries of a partition to its index. Every replica must
// reach the same result, so the package reads no clock, configuration or network: each outcome
// depends only on the entries and on replicated state. Lint enforces this.
//
// # Holds
//
// While a user is held, applying an overwrite, a deletion or an expiry first moves the old index entry to the user's
// retained records. The value and the chunks stay where they are, so a hold works on a full disk, where deleting that
// user's objects then frees nothing. Snapshots and backups carry retained records, and a restore brings them back.
// After the release the leader deletes them, and then their blobs. A fence overrides a hold. A partition that is being
// restored or recovered deletes no expired or retained record, because it may not have its holds yet. A gateway cannot
// postpone an expiry, so there its commit retains the record as a hold does, and so it does while missing replicas may
// need the chunks.
//
// "hold export" saves the retained versions as files. To bring a version back, upload its file. The command saves
// every version that it can read, names the others, and then exits with 1.
package state
