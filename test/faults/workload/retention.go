package workload

import (
	"slices"
	"time"
)

const (
	// prefixLifetime spans several faults.
	prefixLifetime = 30 * time.Second
	// Of every permanentPrefixInterval prefixes, one must survive all faults of the run.
	permanentPrefixInterval = 16
	deletionConcurrency     = 64
)

// runDeletions bounds the disk usage of a long run. It reads back and then deletes most
// of the prefixes that have had no new write for prefixLifetime.
func (w *Workload) runDeletions() {
	semaphore, nextIndexes := make(chan struct{}, deletionConcurrency), map[*user]int{}
	for w.sleep(time.Second) {
		for _, owner := range w.users.listElements() {
			prefixes := owner.listPrefixes()
			for index := nextIndexes[owner]; index < len(prefixes)-1; index++ {
				w.goroutines.Go(func() {
					if index%permanentPrefixInterval != 0 && w.sleep(prefixLifetime) && !owner.isErasing.Load() {
						semaphore <- struct{}{}
						w.deletePrefix(owner, prefixes[index])
						<-semaphore
					}
				})
			}
			nextIndexes[owner] = len(prefixes) - 1
		}
	}
}

// deletePrefix stops at the first deletion without an answer, so it adds at most one unresolved write.
func (w *Workload) deletePrefix(owner *user, deleted *prefix) {
	owner.mutex.Lock()
	settled := *deleted // A slow write may still append a version ID.
	owner.mutex.Unlock()
	deleted = &settled
	var client *Client
	if !w.retryUntil(func(c *Client) bool {
		client = c
		return readPrefix(c, owner, deleted)
	}) {
		return
	}
	for index := range objectsPerPrefix {
		request, versionIDs := object{owner, deleted, index}.newRequest(), []string{""}
		if owner.isVersioned {
			versionIDs = slices.Compact(slices.Sorted(slices.Values(deleted.versionIDs[index])))
		}
		for _, request.VersionID = range versionIDs {
			if reply := client.deleteObject(request); !reply.IsAnswered() {
				return
			}
		}
	}
}
