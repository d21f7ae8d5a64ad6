package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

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
)

// archive reads the recoveryState that a cluster below wire.ClusterVersion3 has
// kept in the initial backup repository: the policy, and one file for each removed node.
type archive struct {
	files  repository.Repository
	prefix string
	tagger backup.Tagger
	// version decides whether files are authenticated. A recovered cluster must take it
	// from the key service, whose own archive is signed.
	version wire.ClusterVersion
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
