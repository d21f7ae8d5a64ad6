package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/layers"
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
	tagger backup.Tagger
	// version decides whether files are authenticated. A recovered cluster must take it
	// from the key service, whose own archive is signed.
	version wire.ClusterVersion
	// savedPolicy and savedNodeCount describe the files as of savedAt.
	savedPolicy    client.Policy
	savedNodeCount int
	savedAt        time.Time
}

// taggedDocument is the form of a file from wire.ClusterVersion2 on. Every storage node
// can write to the repository, and a policy can expire objects and backups.
type taggedDocument struct {
	Value json.RawMessage `json:"value"`
	// Tag authenticates Value, with the file's name as the label.
	Tag layers.Digest `json:"tag"`
}

func openArchive(settings wire.ClusterSettings, tagger backup.Tagger) (*archive, error) {
	files, err := repository.OpenCluster(settings.BackupRepository, settings.ClusterID)
	if err != nil {
		return nil, err
	}
	return &archive{files: files, tagger: tagger, prefix: "controller/" + settings.ClusterID.String() + "/"}, nil
}

// updateDocument writes value unless the file holds it already.
func (a *archive) updateDocument(ctx context.Context, name string, value any) error {
	if a.version >= wire.ClusterVersion2 {
		content, err := json.Marshal(value)
		if err != nil {
			return err
		}
		tag, err := a.tagger.ComputeTag(ctx, name, content)
		if err != nil {
			return fmt.Errorf("authenticate file %s: %w", name, err)
		}
		value = taggedDocument{Value: content, Tag: tag}
	}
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
	var tagged taggedDocument
	if err := repository.DecodeDocument(name, encoded, &tagged); err != nil {
		return err
	}
	if tagged.Value == nil && a.version < wire.ClusterVersion2 {
		return repository.DecodeDocument(name, encoded, value)
	}
	if err := a.tagger.VerifyTag(ctx, name, tagged.Value, tagged.Tag); err != nil {
		return fmt.Errorf("authenticate file %s: %w", name, err)
	}
	return json.Unmarshal(tagged.Value, value)
}

// saveChanges accesses the repository only after a change or archiveVerifyInterval.
// Removals are permanent, so their count identifies them.
func (a *archive) saveChanges(ctx context.Context, version wire.ClusterVersion, policy client.Policy, removedNodes []placement.Node) error {
	if version == a.version && policy == a.savedPolicy && len(removedNodes) == a.savedNodeCount && time.Since(a.savedAt) < archiveVerifyInterval {
		return nil
	}
	a.version, a.savedAt = version, time.Time{} // A write that fails may still take effect.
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
		l.archive, err = openArchive(l.config.Settings, l.keys)
	}
	if err == nil {
		err = l.archive.saveChanges(ctx, l.getClusterVersion(), policy, removedNodes)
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
	source, err := openArchive(l.config.Settings, l.keys)
	if err != nil {
		return err
	}
	status, err := l.keys.GetStatus(ctx)
	if err != nil {
		return err
	}
	source.version = status.ClusterVersion
	policy, removedNodes, err := source.loadState(ctx)
	// The key archive may predate the removal of a key node that the recovery relies on.
	voters := l.group.GetStatus().Membership.Voters
	first.ArchivedPolicy = policy
	first.Initialize.RemovedNodes = slices.DeleteFunc(removedNodes, func(node placement.Node) bool {
		return slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return voter.Node() == node.ID() })
	})
	return err
}
