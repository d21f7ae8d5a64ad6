package storageclient

import (
	"context"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// ListFences returns the first fenced users in users, in order, and the part of users
// that is still to be listed, if any. One call reads from one partition.
func (c *Client) ListFences(ctx context.Context, users wire.Range) (fenced []wire.StorageID, remaining []wire.Range, err error) {
	for r := c.getUserRoute(users.Start); err == nil; r, err = r.findSuccessor(ctx, users.Start) {
		fenced, held, err := r.listFences(ctx, users.Start)
		if err != nil {
			return nil, nil, err
		}
		if !held.Contains(users.Start) {
			continue
		}
		if len(fenced) == storageapi.MaxScanRecords {
			held.End = fenced[len(fenced)-1]
		}
		isOutside := func(user wire.StorageID) bool { return !users.Contains(user) || !held.Contains(user) }
		return slices.DeleteFunc(fenced, isOutside), users.ListGaps([]wire.Range{held}), nil
	}
	return nil, nil, err
}

// listFences returns a page of fences from first on, and the partition's range at that time.
func (r *route) listFences(ctx context.Context, first wire.StorageID) (fenced []wire.StorageID, held wire.Range, _ error) {
	after := getPredecessor(first)
	reply, err := r.read(ctx, transport.LaneBulk, storageapi.MethodListFences, after[:])
	if err != nil {
		return nil, held, err
	}
	decoder := wire.NewDecoder(reply.body)
	fenced, held = storageapi.DecodeUsers(decoder), r.client.placement.GetMap().GetInitialRange(r.partition)
	if decoder.Remaining() > 0 {
		held = decoder.Range()
	}
	return fenced, held, decoder.Finish()
}

// getPredecessor returns the ID before id, or zero for zero, which is no user's ID.
func getPredecessor(id wire.StorageID) wire.StorageID {
	for index := len(id) - 1; index >= 0; index-- {
		if id[index]--; id[index] != math.MaxUint8 {
			return id
		}
	}
	return wire.StorageID{}
}
