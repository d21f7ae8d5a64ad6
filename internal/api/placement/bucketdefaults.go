package placement

import "github.com/harbornote/shredstore/client"

// BucketDefaultsSwap replaces the bucket defaults if their revision is ExpectedRevision.
// The reply is the state afterwards. An empty Next.Revision only reads it.
type BucketDefaultsSwap struct {
	ExpectedRevision string                     `json:"expected_revision"`
	Next             client.BucketDefaultsState `json:"next"`
}

var noBucketDefaults client.BucketDefaultsState

// GetBucketDefaults returns a state that the caller must not modify. A gateway's watcher
// has it before its first map, and returns the same pointer until it changes.
func (w *Watcher) GetBucketDefaults() *client.BucketDefaultsState {
	if state := w.bucketDefaults.Load(); state != nil {
		return state
	}
	return &noBucketDefaults
}
