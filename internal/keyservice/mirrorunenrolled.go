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

var errUnenrolledMirror = errors.New("it has a mirror, but the recovered state lacks its identity key; recover again with --mirror and a copy of its " +
	mirrorapi.DirectoryName + " directory")

// unenrolledNodes are storage nodes that only a token would admit. The recovered state may lack the revocation of that token, so
// they get no certificate before compareOrigin has succeeded, and their requests to enroll answer it instead. The zero value is ready to use.
type unenrolledNodes struct {
	mutex   sync.Mutex
	reports map[wire.NodeID]unenrolledReport
}

type unenrolledReport struct {
	originCheck
	receivedAt time.Time
}

// observeUnenrolledNode records whether the sender of request has a mirror. Anyone with the token can use the name of a
// stopped mirror, so the absence of one counts only if the sender listens at the address that the cluster has for that name.
// A state that names no mirror may be that of release 0.5.0, whose recovery needs no particular address.
func (c *mirrorComparison) observeUnenrolledNode(ctx context.Context, request *keyapi.EnrollRequest) {
	check := originCheck{Mirror: state.Mirror{Node: request.Node.ID(), Address: request.Node.Address}}
	if request.HasMirror {
		check.err = errUnenrolledMirror
		c.unenrolled.recordCheck(check)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, listenerCheckTimeout)
	defer cancel()
	peer, isKnown := c.term.Endpoint.GetPeer(check.Node)
	namesNoMirror := len(c.term.state.View().Archive.Mirrors.Nodes) == 0
	if isKnown && (namesNoMirror || c.term.Endpoint.VerifyListenerKey(ctx, peer, request.PublicKey) == nil) {
		c.unenrolled.recordCheck(check)
	}
}

func (u *unenrolledNodes) recordCheck(check originCheck) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.reports == nil {
		u.reports = map[wire.NodeID]unenrolledReport{}
	}
	if _, exists := u.reports[check.Node]; exists || len(u.reports) < maxUnenrolledNodeCount {
		u.reports[check.Node] = unenrolledReport{originCheck: check, receivedAt: time.Now()}
	}
}

// completeChecks replaces each check of a node that did not answer with its report, and adds the mirrors of unknown nodes.
func (u *unenrolledNodes) completeChecks(checks []originCheck) []originCheck {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.reports, func(_ wire.NodeID, report unenrolledReport) bool {
		return time.Since(report.receivedAt) > unenrolledReportLifetime
	})
	for node, report := range u.reports {
		index := slices.IndexFunc(checks, func(check originCheck) bool { return check.Node == node })
		if index < 0 && report.err != nil {
			checks = append(checks, report.originCheck)
		} else if index >= 0 && checks[index].err != nil && !errors.Is(checks[index].err, archive.ErrBeyondOrigin) {
			checks[index] = report.originCheck
		}
	}
	return checks
}
