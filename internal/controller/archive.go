package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/placement"
	"github.com/harbornote/shredstore/internal/wait"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	policyFileName    = "policy.json"
	removedNodePrefix = "removed/"
	archiveRetryDelay = 10 * time.Second
)

// archive keeps in the backup repository the state that storage nodes cannot report
// to a rebuilt controller: the policy, and one file for each removed node.
type archive struct {
	files  repository.Repository
	prefix string
	// savedPolicy and savedNodes are what this leader has written.
	savedPolicy client.Policy
	savedNodes  map[wire.NodeID]bool
}

func openArchive(settings wire.ClusterSettings) (*archive, error) {
	files, err := repository.Open(settings.BackupRepository)
	if err != nil {
		return nil, err
	}
	return &archive{files: files, prefix: "controller/" + settings.ClusterID.String() + "/", savedNodes: map[wire.NodeID]bool{}}, nil
}

func (a *archive) putDocument(ctx context.Context, name string, value any) error {
	encoded, err := repository.EncodeDocument(value)
	if err != nil {
		return err
	}
	return a.files.Put(ctx, name, encoded)
}

func (a *archive) getDocument(ctx context.Context, name string, value any) error {
	encoded, err := a.files.Get(ctx, name)
	if err != nil {
		return err
	}
	return repository.DecodeDocument(name, encoded, value)
}

func (a *archive) saveChanges(ctx context.Context, policy client.Policy, removedNodes []placement.Node) error {
	for _, node := range removedNodes {
		if a.savedNodes[node.ID()] {
			continue
		}
		if err := a.putDocument(ctx, a.prefix+removedNodePrefix+node.ID().String()+".json", node); err != nil {
			return err
		}
		a.savedNodes[node.ID()] = true
	}
	if policy != a.savedPolicy {
		if err := a.putDocument(ctx, a.prefix+policyFileName, policy); err != nil {
			return err
		}
		a.savedPolicy = policy
	}
	return nil
}

// loadState returns a nil policy if none was saved.
func (a *archive) loadState(ctx context.Context) (policy *client.Policy, removedNodes []placement.Node, err error) {
	if err := a.getDocument(ctx, a.prefix+policyFileName, &policy); err != nil && !errors.Is(err, wire.ErrNotFound) {
		return nil, nil, err
	}
	files, err := a.files.List(ctx, a.prefix+removedNodePrefix)
	removedNodes = make([]placement.Node, len(files))
	for index, file := range files {
		err = errors.Join(err, a.getDocument(ctx, file.Name, &removedNodes[index]))
	}
	return policy, removedNodes, err
}

// archiveState saves the changes since its last call.
func (l *leader) archiveState(ctx context.Context) (err error) {
	if l.config.Settings.BackupRepository == "" {
		return nil
	}
	var policy client.Policy
	var removedNodes []placement.Node
	l.machine.read(func() { policy, removedNodes = l.machine.policy, l.machine.topology.ListRemovedNodes() })
	if l.archive == nil {
		l.archive, err = openArchive(l.config.Settings)
	}
	if err == nil {
		err = l.archive.saveChanges(ctx, policy, removedNodes)
	}
	if err != nil && ctx.Err() == nil {
		l.config.Logger.Warn("archiving the policy and the removed nodes failed; retrying", "error", err)
		return wait.Sleep(ctx, archiveRetryDelay)
	}
	return nil
}

// addArchivedState completes the first command of a recovered cluster.
func (l *leader) addArchivedState(ctx context.Context, first *command) error {
	source, err := openArchive(l.config.Settings)
	if err != nil {
		return err
	}
	policy, removedNodes, err := source.loadState(ctx)
	// The key archive may predate the removal of a key node that the recovery relies on.
	voters := l.group.GetStatus().Membership.Voters
	first.ArchivedPolicy = policy
	first.Initialize.RemovedNodes = slices.DeleteFunc(removedNodes, func(node placement.Node) bool {
		return slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return voter.Node() == node.ID() })
	})
	return err
}
