package storageclient

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// storesAttributes reports whether every storage node knows storageapi.WriteAttributes and dated batches.
func (c *Client) storesAttributes() bool {
	return c.placement.GetClusterVersion() >= wire.ClusterVersion5
}

// removeAttributes returns a copy of mutations that release 0.5.0 can decode.
func removeAttributes(mutations []storageapi.Mutation) []storageapi.Mutation {
	mutations = slices.Clone(mutations)
	for index := range mutations {
		mutations[index].Attributes = storageapi.WriteAttributes{}
	}
	return mutations
}
