package keyapi

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// DefaultLeaseDuration is also the shortest LeaseReply.Duration.
	DefaultLeaseDuration = 30 * time.Second
	// MaxLeaseDuration is the longest. P4 leaves room for it.
	MaxLeaseDuration = time.Hour
	// AccessKeyListLifetime is how long after sending a LeaseRequest a gateway may deny that an
	// access key exists because the reply lacked it. The creation of a key outlasts that time.
	AccessKeyListLifetime = 5 * time.Second
	// MaxLeaseWait bounds LeaseRequest.Wait.
	MaxLeaseWait = 5 * time.Second
)

// AddClockMargin returns how long duration on a gateway's clock may last on another, whose rate differs by up to 5%.
func AddClockMargin(duration time.Duration) time.Duration { return duration + duration/20 }

// FeedPosition is an offset in the revocation feed. Each erased user who had a key, each
// closure and each suspension advances it by one. It never decreases, and a recovery from the
// key archive advances it past every earlier value. Zero precedes every valid position.
type FeedPosition uint64

// Session distinguishes the processes that have run under one node name.
type Session string

// NewSession returns the session of a process that has bound listenAddress
// (without SO_REUSEPORT) and keeps it bound while it holds keys. Its successor
// on the same kernel gets the same session, because its own bind proves that
// the predecessor has exited; receipts then do not wait for the old lease.
func NewSession(listenAddress string) Session {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	if bootErr != nil || namespaceErr != nil {
		return Session(rand.Text())
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", bootID, namespace, listenAddress))
	return Session(hex.EncodeToString(digest[:16]))
}

// LeaseRequest registers a gateway or renews its lease.
type LeaseRequest struct {
	Session Session `json:"session"`
	// StartedAt is set by the Client. It keeps a late request of one process from
	// affecting the lease of its successor in the same session.
	StartedAt time.Duration `json:"started_at"`
	// Confirmed is the Position of the last reply that the gateway has fully
	// applied: keys wiped and requests aborted. Receipts wait for it. It is zero
	// in a process's first request.
	Confirmed FeedPosition `json:"confirmed"`
	// AccessKeyVersion is that of the last reply, or zero.
	AccessKeyVersion uint64 `json:"access_key_version"`
	// Wait is how long the leader may hold the request while nothing changes.
	Wait time.Duration `json:"wait"`
	// WallTimeMillis is the gateway's clock, which the Client sets. Release 0.5.0 omits it.
	WallTimeMillis int64 `json:"wall_time_millis,omitempty"`
}

// LeaseReply carries the revocation feed. Apply Reset, Revoked and Restricted first, extend
// the lease only then, and send the next request at once.
type LeaseReply struct {
	// Reset means that the feed skips to Position: wipe every cached key and
	// discard every key whose KeyInfo.Position is lower.
	Reset bool `json:"reset"`
	// Revoked are the erased users after LeaseRequest.Confirmed.
	Revoked StorageIDs `json:"revoked"`
	// Restricted are the users who were closed or suspended in the same part of the feed.
	// Their keys must be looked up again.
	Restricted StorageIDs `json:"restricted,omitempty"`
	// FeedPosition is the next request's Confirmed.
	Position FeedPosition `json:"position"`
	// Granted means that Position reaches the leader's read index, so the lease
	// lasts for Duration. Otherwise more of the feed remains.
	Granted bool `json:"granted"`
	// Duration counts from when the gateway sent the request. Release 0.5.0 omits it, and grants DefaultLeaseDuration.
	Duration time.Duration `json:"duration,omitempty"`
	// IsReadOnly means that a crash of the key nodes would lose every key, so no write may be acknowledged.
	IsReadOnly bool `json:"is_read_only,omitempty"`
	// AccessKeys are all valid access keys, with their secrets. They are set
	// only if AccessKeyVersion differs from that of the request.
	AccessKeys       []wire.AccessKey `json:"access_keys,omitempty"`
	AccessKeyVersion uint64           `json:"access_key_version"`
}
