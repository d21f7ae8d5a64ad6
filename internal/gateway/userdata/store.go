// Package userdata reads and writes the records of one user under that user's key. It is the only package of the
// gateway that encrypts or decrypts a record.
//
// Serve opens a Request, which holds the user's key. ReadRecord and ScanRecords read, and Transact plans and commits
// a write. Every request passes the user's restrictions here, and every write passes the checks for a bucket deletion
// and a migration. The package knows nothing of S3 versioning, and expires nothing: see packages objects and lifecycle.
package userdata

import (
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/gateway/chunkcache"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/listing"
)

// Store is the state that all requests of a gateway share. Its owner calls Initialize and sets the
// exported fields before the first request. It must not be copied.
type Store struct {
	cluster.Clients
	ListingCache *listing.Cache
	ChunkCache   *chunkcache.Cache
	// Memory bounds the buffers of uploads and downloads.
	Memory *admission.Memory
	// UploadExpiry is the lifetime of a multipart upload that no lifecycle rule covers.
	UploadExpiry time.Duration
	// ExpireDueEntries commits the expiry of the request's due versions and uploads.
	ExpireDueEntries func(*Request) error

	objectLocks       objectLocks
	rules             ruleCache
	expiryPacer       expiryPacer
	lastClockStep     atomic.Pointer[clockStep]
	unfinishedBuckets chan string
}

// Initialize prepares the unexported fields. There is no constructor, so that an owner can embed a Store by value.
func (s *Store) Initialize() {
	s.objectLocks, s.unfinishedBuckets = newObjectLocks(), make(chan string, 1)
}

// GetUnfinishedBuckets returns the channel on which requests report a bucket whose change of lifecycle rules is overdue.
func (s *Store) GetUnfinishedBuckets() <-chan string { return s.unfinishedBuckets }
