package migration

import (
	"context"
	"fmt"
	"net/url"
	"sync"
)

// failureStreak counts the failures since the last success. It is safe for concurrent use.
type failureStreak struct {
	mutex   sync.Mutex
	count   int
	userIDs map[string]bool
}

func (s *failureStreak) reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count, s.userIDs = 0, nil
}

// addFailure returns the number of failures, and of the users who had one.
func (s *failureStreak) addFailure(userID string) (failureCount, userCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.userIDs == nil {
		s.userIDs = map[string]bool{}
	}
	s.count, s.userIDs[userID] = s.count+1, true
	return s.count, len(s.userIDs)
}

// recordFailure ends the run at an outage, but not for the objects of a few users that always fail.
func (m *migration) recordFailure(ctx context.Context, user sourceUser, failure error) {
	failureCount, userCount := m.failures.addFailure(user.id)
	isOutage := userCount >= maxConsecutiveFailureCount
	if !isOutage && failureCount%maxConsecutiveFailureCount == 0 {
		_, sourceErr := m.source.listFirstObject(ctx)
		_, targetErr := location{service: m.target, bucket: user.id}.listFirstObject(ctx)
		isOutage = sourceErr != nil || targetErr != nil && !isUserErased(targetErr) && !hasCode(targetErr, "NoSuchBucket")
	}
	if isOutage {
		m.stop(fmt.Errorf("stopped after %d failures in a row (rerunning is safe): %w", failureCount, failure))
	}
}

// listFirstObject returns a page with at most one of the objects below l.
func (l location) listFirstObject(ctx context.Context) (objectPage, error) {
	return l.listPage(ctx, url.Values{"list-type": {"2"}, "prefix": {l.key}, "encoding-type": {"url"}, "max-keys": {"1"}})
}
