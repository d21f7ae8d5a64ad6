package tracing

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

const (
	// maxOptionalLookups bounds the users of one flush who appear only in traces, so that a stall does not load the key leader.
	maxOptionalLookups = 64
	lookupTimeout      = time.Second
	// maxSubjectsPerGeneration bounds each of the two maps of a subjectCache.
	maxSubjectsPerGeneration = 16384
)

// userHash is a hash of a user ID under the Recorder's seed. Zero means no user.
type userHash uint64

// subjectCache holds the subjects of the users who were last seen. The Recorder's mutex guards it.
type subjectCache struct {
	current, previous map[userHash]string
	// requested holds the user IDs for the next lookup.
	requested map[userHash]string
}

func (c *subjectCache) getSubject(user userHash) string {
	if subject, found := c.current[user]; found {
		return subject
	}
	return c.previous[user]
}

func (c *subjectCache) setSubject(user userHash, subject string) {
	if c.current == nil || len(c.current) >= maxSubjectsPerGeneration {
		c.current, c.previous = map[userHash]string{}, c.current
	}
	c.current[user] = subject
}

// requestSubject reports whether it has added userID to the next lookup. A caller that sets isRequired must bound
// its own rate.
func (c *subjectCache) requestSubject(user userHash, userID string, isRequired bool) bool {
	if user == 0 || !isRequired && len(c.requested) >= maxOptionalLookups {
		return false
	}
	if subject := c.getSubject(user); subject != "" {
		c.setSubject(user, subject)
		return false
	}
	if _, isRequested := c.requested[user]; isRequested || adminapi.ValidateUserID(userID) != nil {
		return false
	}
	if c.requested == nil {
		c.requested = map[userHash]string{}
	}
	c.requested[user] = strings.Clone(userID)
	return true
}

func (c *subjectCache) takeRequests() []string {
	userIDs := slices.Sorted(maps.Values(c.requested))
	c.requested = nil
	return userIDs
}

// fetchSubjects does not retry, so that no user ID stays in memory. The user's next request asks again.
func (r *Recorder) fetchSubjects(ctx context.Context, userIDs []string) {
	if len(userIDs) == 0 || ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	subjects, err := r.config.FindSubjects(ctx, userIDs)
	if err != nil || len(subjects) != len(userIDs) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, userID := range userIDs {
		r.subjects.setSubject(r.hashUserID(userID), subjects[index])
	}
}
