package keyservice

import (
	"context"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
)

// storeOwner is the part of a key node that can reach the seal store. Nothing in node,
// replica or term refers to it, so the handlers of calls to the leader cannot.
type storeOwner struct {
	*node
	store *seal.Store
	logic *driver.Node
}

func newStoreOwner(n *node, store *seal.Store) *storeOwner {
	n.signArchiveFile, n.getMarkedGeneration = archive.NewFileSigner(store), store.GetMirrorGeneration
	n.markIncarnation()
	return &storeOwner{node: n, store: store, logic: &driver.Node{
		Environment: n.getEnvironment(), Store: store, Cluster: n.Settings.ClusterID,
		Self: wire.NamedAddress{Name: n.Name, Address: n.Address}, Replaces: n.Replaces,
		GenerateDirectoryName: generateDirectoryName, CheckFirstStart: n.checkFirstStart, StepMember: (*erasure.Member).Step,
		GetSigningTime: n.getSigningTime,
	}}
}

func (o *storeOwner) runMember(ctx context.Context, r *replica) error {
	o.markIncarnation()
	hasServed := false
	return o.logic.RunMember(ctx, r.logic, func(reply driver.ReportReply) {
		isReady := reply.IsServing
		o.reportProblem(ctx, "pin the archive's signers", o.pinInitialSigners(r.machine.getView()))
		o.SetReady(isReady)
		if r.machine.unarchived != nil {
			r.machine.unarchived.Trim(reply.ArchivedSequence)
		}
		if isReady {
			o.reportProblem(ctx, "pin the archive's signers", pinSigners(o.store, r.machine.getView()))
		}
		if isReady && !hasServed {
			hasServed = true
			o.reportProblem(ctx, "remove old replicas", o.removeOldReplicas())
		}
	})
}
