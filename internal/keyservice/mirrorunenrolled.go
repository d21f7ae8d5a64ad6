package keyservice

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const (
	// unenrolledReportLifetime covers several attempts of a node to enroll.
	unenrolledReportLifetime = 30 * time.Second
	maxUnenrolledNodeCount   = 4096
	listenerCheckTimeout     = 2 * time.Second
)

var errUnenrolledMirror = errors.New("it has a mirror, but the recovered state lacks its identity key and its address; recover again with --mirror and a copy of its " +
	mirrorapi.DirectoryName + " directory")

// unenrolledNodes are storage nodes that only a token would admit. The recovered state may lack the revocation of that token, so
// they get no certificate before checkCredentialsTrusted passes, and their requests to enroll answer the comparison instead. The zero value is ready to use.
type unenrolledNodes struct {
	mutex   sync.Mutex
	reports map[wire.NodeID]unenrolledReport
}

type unenrolledReport struct {
	mirrorCheck
	receivedAt time.Time
}

// observeUnenrolledNode records whether the sender of request has a mirror. Anyone with the token can use the name of a stopped
// node, so the sender counts as that node only if it listens at the address that the cluster has for the name. It then
// mayEnroll if it has a mirror, as an earlier disk of that node does, because compareOrigin could not read the mirror otherwise.
func (c *mirrorComparison) observeUnenrolledNode(ctx context.Context, request *keyapi.EnrollRequest) (mayEnroll bool) {
	ctx, cancel := context.WithTimeout(ctx, listenerCheckTimeout)
	defer cancel()
	check := mirrorCheck{Mirror: state.Mirror{Node: request.Node.ID(), Address: request.Node.Address}}
	peer, isKnown := c.term.Endpoint.GetPeer(check.Node)
	isAtKnownAddress := isKnown && c.term.Endpoint.VerifyListenerKey(ctx, peer, request.PublicKey) == nil
	switch {
	case request.HasMirror && isAtKnownAddress:
		return true
	case request.HasMirror:
		check.err = errUnenrolledMirror
		c.unenrolled.recordCheck(check)
	case isAtKnownAddress || (isKnown && c.predatesMirrors()):
		c.unenrolled.recordCheck(check)
	}
	return false
}

// predatesMirrors reports whether the cluster has never had mirrors, as one of release 0.5.0, whose recovery needs no
// particular address. The state alone cannot show that, since it may be from an outdated copy.
func (c *mirrorComparison) predatesMirrors() bool {
	marked, hasMajority := c.findMarkedGeneration()
	return hasMajority && marked == 0 && len(c.term.state.View().Archive.Mirrors.Nodes) == 0
}

func (u *unenrolledNodes) recordCheck(check mirrorCheck) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.reports == nil {
		u.reports = map[wire.NodeID]unenrolledReport{}
	}
	if _, exists := u.reports[check.Node]; exists || len(u.reports) < maxUnenrolledNodeCount {
		u.reports[check.Node] = unenrolledReport{mirrorCheck: check, receivedAt: time.Now()}
	}
}

// completeChecks replaces each check of a node that did not answer with its report, and adds the mirrors of unknown nodes.
func (u *unenrolledNodes) completeChecks(checks []mirrorCheck) []mirrorCheck {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.reports, func(_ wire.NodeID, report unenrolledReport) bool {
		return time.Since(report.receivedAt) > unenrolledReportLifetime
	})
	for node, report := range u.reports {
		index := slices.IndexFunc(checks, func(check mirrorCheck) bool { return check.Node == node })
		if index < 0 && report.err != nil {
			checks = append(checks, report.mirrorCheck)
		} else if index >= 0 && checks[index].err != nil && !errors.Is(checks[index].err, archive.ErrBeyondOrigin) {
			checks[index] = report.mirrorCheck
		}
	}
	return checks
}
