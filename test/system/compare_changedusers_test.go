package system

import (
	"context"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// modelWorker follows the feed of changed users through all steps.
type modelWorker struct {
	harness.Worker
	// versions describes the versions of each user who was served when the worker last drained the feed.
	versions          map[string][]string
	incarnationNumber int
	wereRecordsLost   bool
}

// compareChangedUsers requires that the feed delivers each served user whose versions differ from the last step's, and no erased one.
// It must follow compareUser, whose listings commit the due expiries.
func (r *run) compareChangedUsers(gateway harness.S3Client) {
	w := &r.worker
	if r.areRecordsLost || isFilling(r) || *sourceDirectory != "../.." {
		w.wereRecordsLost = true
		return
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Timeout)
	defer cancel()
	delivered, err := w.Drain(ctx, r.newGoClient(gateway))
	if mayExpire := w.wereRecordsLost || w.incarnationNumber != r.incarnation.number; mayExpire && errors.Is(err, client.ErrCursorExpired) {
		*w = modelWorker{}
		delivered, err = w.Drain(ctx, r.newGoClient(gateway))
	}
	if err != nil {
		r.t.Fatalf("read the feed of changed users: %v", err)
	}
	versions := map[string][]string{}
	for _, u := range r.users {
		if u.isServed() {
			versions[u.id] = r.describeBucket(u.bucket)[1:]
		}
		previous, wasServed := w.versions[u.id]
		hasChanged := wasServed && u.isServed() && !slices.Equal(previous, versions[u.id])
		if hasChanged && !delivered[u.id] || u.isErased && delivered[u.id] {
			r.t.Fatalf("changed users = %v, but %s has hasChanged = %v and isErased = %v", delivered, u.id, hasChanged, u.isErased)
		}
	}
	w.versions, w.incarnationNumber, w.wereRecordsLost = versions, r.incarnation.number, false
}
