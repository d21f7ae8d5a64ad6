package auth

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

// findExpiry returns the last Unix second of the request's temporary credentials or presigned URL, and the error
// for a later time. That is nil if the request has neither.
func (r *SignedRequest) findExpiry() (expiresAt int64, refusal error) {
	if r.LegacyAuthorization != nil {
		expiresAt, refusal = r.LegacyAuthorization.GetExpiry(), sigv4.ErrExpired
	} else if r.Authorization.Presigned {
		expiresAt, refusal = r.Authorization.ExpiresAt, sigv4.ErrExpired
	}
	if r.Session != nil && (refusal == nil || r.Session.ExpiresAt < expiresAt) {
		return r.Session.ExpiresAt, errExpiredToken
	}
	return expiresAt, refusal
}

// GetCurrentGrantTime is GetGrantTime as of the call.
func (r *SignedRequest) GetCurrentGrantTime() time.Time {
	return r.GetGrantTime().Add(time.Since(r.StartedAt))
}

// CheckExpiry fails if the request's temporary credentials or presigned URL have expired by now. It is safe for concurrent use.
func (r *SignedRequest) CheckExpiry() error {
	if expiresAt, refusal := r.findExpiry(); refusal != nil && r.GetCurrentGrantTime().Unix() > expiresAt {
		return refusal
	}
	return nil
}

// LimitWait shortens a wait that begins now, so that it ends when the request's credentials expire.
func (r *SignedRequest) LimitWait(duration time.Duration) time.Duration {
	if expiresAt, refusal := r.findExpiry(); refusal != nil {
		return min(duration, time.Unix(expiresAt, 0).Sub(r.GetCurrentGrantTime()))
	}
	return duration
}
