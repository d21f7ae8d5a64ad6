package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	policyFileName    = "policy.json"
	removedNodePrefix = "removed/"
	// archiveVerifyInterval bounds how long a damaged file, or the late write of a
	// deposed leader, stays in the repository.
	archiveVerifyInterval = time.Minute
)

// archive keeps the recoveryState in the initial backup repository, as clusters below
// wire.ClusterVersion3 do: the policy, and one file for each removed node.
type archive struct {
	files  repository.Repository
	prefix string
	tagger backup.Tagger
	// version decides whether files are authenticated. A recovered cluster must take it
	// from the key service, whose own archive is signed.
	version wire.ClusterVersion
	// savedPolicy and savedNodeCount describe the files as of savedAt.
	savedPolicy    adminapi.Policy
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
	return &archive{files: files, tagger: tagger, prefix: repository.GetControllerDirectory(settings.ClusterID)}, nil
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
func (a *archive) saveChanges(ctx context.Context, version wire.ClusterVersion, policy adminapi.Policy, removedNodes []placement.Node) error {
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
func (a *archive) loadState(ctx context.Context) (policy *adminapi.Policy, removedNodes []placement.Node, err error) {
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
