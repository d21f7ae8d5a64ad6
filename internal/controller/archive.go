package controller

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	policyFileName    = "policy.json"
	removedNodePrefix = "removed/"
	archiveRetryDelay = 10 * time.Second
	// archiveVerifyInterval bounds how long a damaged file, or the late write of a
	// deposed leader, stays in the repository.
	archiveVerifyInterval = time.Minute
)

// archive keeps in the backup repository the state that storage nodes cannot report
// to a rebuilt controller: the policy, and one file for each removed node.
type archive struct {
	files  repository.Repository
	prefix string
	// savedPolicy and savedNodeCount describe the files as of savedAt.
	savedPolicy    client.Policy
	savedNodeCount int
	savedAt        time.Time
}

func openArchive(settings wire.ClusterSettings) (*archive, error) {
	files, err := repository.OpenCluster(settings.BackupRepository, settings.ClusterID)
	if err != nil {
		return nil, err
	}
	return &archive{files: files, prefix: "controller/" + settings.ClusterID.String() + "/"}, nil
}

// updateDocument writes value unless the file holds it already.
func (a *archive) updateDocument(ctx context.Context, name string, value any) error {
	encoded, err := repository.EncodeDocument(value)
	if err != nil {
		return err
	}
	if stored, err := a.files.Get(ctx, name); err == nil && bytes.Equal(stored, encoded) {
		return nil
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

// saveChanges accesses the repository only after a change or archiveVerifyInterval.
// Removals are permanent, so their count identifies them.
func (a *archive) saveChanges(ctx context.Context, policy client.Policy, removedNodes []placement.Node) error {
	if policy == a.savedPolicy && len(removedNodes) == a.savedNodeCount && time.Since(a.savedAt) < archiveVerifyInterval {
		return nil
	}
	a.savedAt = time.Time{} // A write that fails may still take effect.
	if err := a.updateDocument(ctx, a.prefix+policyFileName, policy); err != nil {
		return err
	}
	for _, node := range removedNodes {
		if err := a.updateDocument(ctx, a.prefix+removedNodePrefix+node.ID().String()+".json", node); err != nil {
			return err
		}
	}
	a.savedPolicy, a.savedNodeCount, a.savedAt = policy, len(removedNodes), time.Now()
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
	if errors.Is(err, repository.ErrNotMounted) && time.Since(l.contacts.createdAt) < archiveRetryDelay {
		return nil // The key leader of a new cluster is about to mark the repository.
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
