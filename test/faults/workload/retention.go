package workload

import (
	"slices"
	"time"
)

const (
	// prefixLifetime spans several faults.
	prefixLifetime = time.Minute
	// Of every permanentPrefixInterval prefixes, one must survive all faults of the run.
	permanentPrefixInterval = 8
)

// runDeletions bounds the disk usage of a long run. It reads back and then deletes most
// of the prefixes of owner that have had no new write for prefixLifetime.
func (w *Workload) runDeletions(owner *user) {
	const passesPerLifetime = 12
	// closedCounts holds, for each pass, the number of prefixes that took no more writes.
	closedCounts := make([]int, passesPerLifetime)
	for index := 0; w.sleep(prefixLifetime / passesPerLifetime); closedCounts = closedCounts[1:] {
		prefixes := owner.listPrefixes()
		closedCounts = append(closedCounts, len(prefixes)-1)
		for ; index < closedCounts[0]; index++ {
			if index%permanentPrefixInterval != 0 {
				w.deletePrefix(owner, prefixes[index])
			}
		}
	}
}

// deletePrefix stops at the first deletion without an answer, so it adds at most one unresolved write.
func (w *Workload) deletePrefix(owner *user, deleted *prefix) {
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
