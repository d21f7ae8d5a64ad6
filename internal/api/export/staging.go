package export

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Staging writes the records of an object that exceeds storageapi.MaxCommitBytes, so that one
// later commit makes all of them visible. The partition deletes what has not been published.
type Staging struct {
	user        wire.StorageID
	commit      CommitFunc
	prefix      []byte
	recordCount uint64
	// Release must be called after the last commit.
	Release func()
}

// NewStaging returns an empty staging. It needs wire.ClusterVersion4.
func NewStaging(target Target, user wire.StorageID, commit CommitFunc) *Staging {
	prefix := storageapi.GenerateStagingPrefix()
	return &Staging{user: user, commit: commit, prefix: prefix, Release: target.KeepStaged(prefix)}
}

// StagePuts stores the records that pending puts, and removes those mutations from it. It keeps its
// uploads for the publication.
func (s *Staging) StagePuts(ctx context.Context, pending *storageapi.Commit) error {
	var puts []storageapi.Mutation
	pending.Mutations = slices.DeleteFunc(pending.Mutations, func(mutation storageapi.Mutation) bool {
		if mutation.Operation == storageapi.OperationPut {
			puts = append(puts, mutation)
		}
		return mutation.Operation == storageapi.OperationPut
	})
	commit, commitBytes := storageapi.Commit{User: s.user, IgnoreConfig: true, IsInternal: true}, 0
	for index, put := range puts {
		put.Operation, put.Key = storageapi.OperationStage, slices.Concat(s.prefix, put.Key)
		commit.Mutations, commitBytes = append(commit.Mutations, put), commitBytes+estimateEncodedBytes(&put)
		if index+1 < len(puts) && commitBytes+estimateEncodedBytes(&puts[index+1]) <= storageapi.MaxCommitBytes {
			continue
		}
		if err := s.commit(ctx, &commit); err != nil {
			return err
		}
		commit.Mutations, commitBytes = nil, 0
	}
	s.recordCount += uint64(len(puts))
	return nil
}

// NewPublication returns the mutation that makes the staged records visible.
func (s *Staging) NewPublication() storageapi.Mutation {
	return storageapi.Mutation{Operation: storageapi.OperationPublish, Key: s.prefix, Value: wire.AppendUvarint(nil, s.recordCount)}
}

// estimateEncodedBytes bounds what put adds to a commit.
func estimateEncodedBytes(put *storageapi.Mutation) int {
	return len(put.Meta) + len(put.Value) + encodingOverheadBytes*(2+len(put.Blobs))
}
