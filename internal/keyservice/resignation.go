package keyservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	reachabilityInterval = 2 * time.Second
	reachabilityTimeout  = storageCallTimeout + time.Second
	// isolationTimeout is how long a leader may lack what another voter has.
	isolationTimeout = 7 * time.Second
	// archiveErrorTimeout replaces isolationTimeout after an error, because erasure requests wait for the archive.
	archiveErrorTimeout = time.Second
	monitorInterval     = 250 * time.Millisecond
	// resignationDuration bounds how often leadership moves if every voter lacks something.
	resignationDuration = 5 * time.Minute
	// termStartTimeout is how long a term may take to open the root.
	termStartTimeout = 10 * time.Second
)

// isolationMonitor makes the key leader resign if it lacks a dependency that another voter has. An outage that
// all voters share therefore causes no election. Package peerhealth covers the links from the leader's callers.
type isolationMonitor struct {
	*replica
	// missingSince is keyed by the results of listMissing.
	missingSince map[string]time.Time
	probedUser   *wire.StorageID
	// queriedAt and lastQuery describe the last call of queryVoters.
	queriedAt time.Time
	lastQuery reachabilityQuery
}

const (
	missingPartition = "a connection to a partition"
	missingArchive   = "access to the key archive"
	missingRoot      = "the root key"
)

func (r *replica) monitorIsolation(ctx context.Context) error {
	(&isolationMonitor{replica: r}).run(ctx)
	return nil
}

func (m *isolationMonitor) run(ctx context.Context) {
	for waitForEvent(ctx, monitorInterval, nil) {
		if !m.isQueryDue() {
			continue
		}
		previous := m.missingSince
		m.missingSince = map[string]time.Time{}
		for _, missing := range m.findMissing(ctx) {
			since, isKnown := previous[missing]
			if !isKnown {
				since = time.Now()
			}
			timeout := isolationTimeout
			if missing == missingArchive {
				timeout = archiveErrorTimeout
			}
			if m.missingSince[missing] = since; time.Since(since) > timeout {
				m.resignLeadership(missing)
				break
			}
		}
	}
}

func (m *isolationMonitor) resignLeadership(missing string) {
	m.Logger.Warn("resigning as leader, because this node lacks what a leader needs", "missing", missing)
	m.group.Resign(resignationDuration)
	delete(m.missingSince, missing)
}

func (m *isolationMonitor) isQueryDue() bool {
	_, lacksArchive := m.missingSince[missingArchive]
	t := m.getKeyTerm()
	return lacksArchive || time.Since(m.queriedAt) >= reachabilityInterval || (t != nil && t.archiver.isFailing() && !m.lastQuery.ProbesArchive)
}

// getKeyTerm returns nil unless this node leads.
func (m *isolationMonitor) getKeyTerm() *term {
	if current := m.logic.GetTerm(); current != nil {
		return current.Services.(*term)
	}
	return nil
}

// findMissing returns nothing unless this node leads.
func (m *isolationMonitor) findMissing(ctx context.Context) []string {
	status := m.group.GetStatus()
	if status.Leader != status.Replica.Node() || len(status.Membership.Voters) < 2 {
		return nil
	}
	var query reachabilityQuery
	if t := m.getKeyTerm(); t != nil {
		if !t.hasRoot.Load() && time.Since(t.electedAt) > termStartTimeout {
			return []string{missingRoot}
		}
		if m.probedUser == nil {
			m.probedUser = t.logic.UnreachableUser.Swap(nil)
		}
		query.ProbesArchive, query.User = t.archiver.isFailing(), m.probedUser
	}
	if !query.ProbesArchive && query.User == nil {
		m.lastQuery = query
		return nil
	}
	missing := listMissing(m.queryVoters(ctx, status, query))
	if !slices.Contains(missing, missingPartition) {
		m.probedUser = nil
	}
	return missing
}

// queryVoters returns the zero reachability for a voter that does not answer.
func (m *isolationMonitor) queryVoters(ctx context.Context, status multiraft.Status, query reachabilityQuery) (own reachability, others []reachability) {
	m.queriedAt, m.lastQuery = time.Now(), query
	others = make([]reachability, len(status.Membership.Voters))
	var calls sync.WaitGroup
	for index, voter := range status.Membership.Voters {
		if voter != status.Replica {
			calls.Go(func() {
				others[index], _ = callWithTimeout[reachability](ctx, reachabilityTimeout, m.Endpoint.To(voter.Node()), methodGetReachability, query)
			})
		}
	}
	own = m.measureReachability(ctx, query)
	calls.Wait()
	return own, others
}

// listMissing describes what the leader needs, and only others have.
func listMissing(own reachability, others []reachability) (missing []string) {
	for _, other := range others {
		if other.HasArchive && own.hasArchiveError {
			missing = append(missing, missingArchive)
		} else if other.HasArchive && !own.HasArchive {
			missing = append(missing, "an answer from the key archive")
		}
		if other.HasPartition && !own.HasPartition {
			missing = append(missing, missingPartition)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}
