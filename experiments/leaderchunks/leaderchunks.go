// Package leaderchunks stores photo chunks through the Raft leader, as records of
// their own, to compare that with writing them directly to the replicas. Run
//
//	go -C experiments test ./leaderchunks -bench . -benchtime 1000x
//
// and see journal/chunk-writes.md.
package leaderchunks

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func getChunkKey(key []byte, index int) []byte {
	return wire.AppendUint32(slices.Clip(key), uint32(index))
}

// PutPhoto commits each chunk, and the manifest at key with the last one.
func PutPhoto(ctx context.Context, client *storageclient.Client, user wire.StorageID, key []byte, chunks [][]byte) error {
	for index, chunk := range chunks {
		commit := storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: getChunkKey(key, index), Value: chunk}}}
		if index == len(chunks)-1 {
			commit.Mutations = append(commit.Mutations, storageapi.Mutation{Key: key})
		}
		if _, err := client.Commit(ctx, &commit); err != nil {
			return err
		}
	}
	return nil
}

// GetChunk returns a chunk that PutPhoto wrote.
func GetChunk(ctx context.Context, client *storageclient.Client, user wire.StorageID, key []byte, index int) ([]byte, error) {
	result, err := client.Get(ctx, user, getChunkKey(key, index))
	return result.Record.Value, err
}
