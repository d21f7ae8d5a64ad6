// Package blobtest runs blob stores and the controller's volume logic in one process, for package tests.
package blobtest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// Timeout bounds every wait.
const Timeout = 2 * time.Minute

// Options configure StartWithOptions. The zero value gives three nodes with one disk each.
type Options struct {
	NodeCount, DisksPerNode int
	// RepairDelay defaults to an hour.
	RepairDelay    time.Duration
	MinVolumeBytes uint64
	// Configure may change the configuration of a node before each start.
	Configure func(*Node, *blob.Config)
}

// Cluster is a set of blob nodes and their controller. It stops when the test ends.
type Cluster struct {
	Nodes []*Node

	t            testing.TB
	network      *transporttest.Network
	options      Options
	controller   *controller
	controllerID wire.NodeID
	ctx          context.Context
	background   sync.WaitGroup
}

// Start adds three blob nodes and a controller to network, and waits until volumes are open.
func Start(t testing.TB, network *transporttest.Network) *Cluster {
	t.Helper()
	return StartWithOptions(t, network, Options{})
}

// StartWithOptions is like Start.
func StartWithOptions(t testing.TB, network *transporttest.Network, options Options) *Cluster {
	t.Helper()
	options.NodeCount, options.DisksPerNode = cmp.Or(options.NodeCount, blobapi.ReplicaCount), cmp.Or(options.DisksPerNode, 1)
	c := &Cluster{t: t, network: network, options: options, controller: &controller{cluster: volumes.Cluster{
		Nodes: map[wire.NodeID]volumes.Node{}, InitialNodeCount: options.NodeCount, MaxMovesPerDisk: 4,
		RepairDelay: cmp.Or(options.RepairDelay, time.Hour), MinVolumeBytes: options.MinVolumeBytes,
	}}}
	c.controller.reset()
	// As a key node, it would be asked for the leader of the test's key service.
	endpoint := network.AddEndpoint("blob-controller", wire.RoleStorage)
	c.controller.serve(endpoint)
	ctx, cancel := context.WithCancel(context.Background())
	c.ctx, c.controllerID = ctx, endpoint.ID()
	t.Cleanup(func() {
		cancel()
		c.background.Wait()
	})
	c.background.Go(func() {
		for ctx.Err() == nil {
			_ = c.controller.leader.Load().RunPlanner(ctx) // It fails only when ctx ends.
		}
	})
	for range options.NodeCount {
		c.AddNode()
	}
	c.WaitUntilRepaired()
	testutil.WaitUntil(t, Timeout, "each working disk has an open volume", func() bool {
		assessment, diskCount := c.Assess(), 0
		for _, disks := range assessment.Disks {
			diskCount += len(slices.DeleteFunc(disks, func(disk client.DiskStatus) bool { return disk.Problem != "" || disk.IsFull }))
		}
		return assessment.Counts.Open >= diskCount
	})
	return c
}

// NewWatcher returns a running watcher of this cluster's volumes.
func (c *Cluster) NewWatcher(endpoint *transport.Endpoint) *blobclient.Watcher {
	watcher := blobclient.NewWatcher(endpoint, endpoint.To(c.controllerID), nil)
	c.background.Go(func() { watcher.Run(c.ctx) })
	return watcher
}

// NewClient returns a client that calls from endpoint.
func (c *Cluster) NewClient(endpoint *transport.Endpoint) *blobclient.Client {
	return blobclient.New(endpoint, c.NewWatcher(endpoint))
}

// Assess returns the controller's view of the volumes.
func (c *Cluster) Assess() *volumes.Assessment { return c.controller.leader.Load().Assess(time.Time{}) }

// ListVolumes returns the volumes that are not retired.
func (c *Cluster) ListVolumes() []*volumes.Record {
	state, _ := c.controller.GetVolumeState()
	return state.ListRecords()
}

// RebuildController discards the controller's volumes and disks.
func (c *Cluster) RebuildController() { c.controller.reset() }

// WaitUntilRepaired returns once the running nodes are ready, volumes are open, and none is under-replicated or moving.
func (c *Cluster) WaitUntilRepaired() {
	c.t.Helper()
	testutil.WaitUntil(c.t, Timeout, "the volumes are repaired", func() bool {
		counts := c.Assess().Counts
		isStarting := func(node *Node) bool { return node.stop != nil && !node.IsReady() }
		return counts.Open > 0 && counts.UnderReplicated+counts.Moving == 0 && !slices.ContainsFunc(c.Nodes, isStarting)
	})
}

// WaitForWatermark calls write, and returns once the controller has committed a later sequence of a disk of node.
func (c *Cluster) WaitForWatermark(node *Node, write func()) {
	c.t.Helper()
	sumSequences := func() (sum uint64) {
		state, _ := c.controller.GetVolumeState()
		for _, disk := range state.Disks {
			if disk.Node == node.ID {
				sum += disk.Watermark
			}
		}
		return sum
	}
	previous := sumSequences()
	write()
	testutil.WaitUntil(c.t, Timeout, "the write is in a watermark", func() bool { return sumSequences() > previous })
}

// SealVolumes seals every volume that accepts chunks. Each node refuses chunks for them once it returns.
func (c *Cluster) SealVolumes() {
	c.t.Helper()
	for _, original := range c.ListVolumes() {
		for state, _ := c.controller.GetVolumeState(); state.GetRecord(original.ID).IsWritable(); state, _ = c.controller.GetVolumeState() {
			next := *state.GetRecord(original.ID)
			next.State, next.Generation = blobapi.VolumeSealed, next.Generation+1
			testutil.RequireNoError(c.t, c.controller.ProposeVolumeCommand(c.ctx, &volumes.Command{Changes: []volumes.Record{next}}))
		}
	}
	_, version := c.controller.GetVolumeState()
	for _, node := range c.Nodes {
		if node.stop != nil {
			_, err := node.watcher.WaitForMap(c.ctx, Timeout, func(current *blobapi.Map) bool { return current.Version.Covers(version) })
			testutil.RequireNoError(c.t, err)
		}
	}
}

// RetireLostVolumes does what the controller does once no object refers to them.
func (c *Cluster) RetireLostVolumes() {
	c.t.Helper()
	testutil.WaitUntil(c.t, Timeout, "the lost volumes are retired", func() bool {
		lost := c.Assess().Lost
		for _, record := range lost {
			testutil.RequireNoError(c.t, c.controller.leader.Load().CommitChanges(c.ctx, []volumes.Record{record.BuildRetirement()}))
		}
		return len(lost) == 0
	})
}

// Directories returns the blob directories of all nodes.
func (c *Cluster) Directories() (directories []string) {
	for _, node := range c.Nodes {
		directories = append(directories, node.Directories...)
	}
	return directories
}

// NodeIDs returns the IDs of the blob nodes.
func (c *Cluster) NodeIDs() (ids []wire.NodeID) {
	for _, node := range c.Nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// CountChunks returns the number of distinct chunks whose bytes are on any disk. A deleted chunk counts until its space is freed.
func (c *Cluster) CountChunks() int {
	c.t.Helper()
	return len(CountCopies(c.t, c.Directories()))
}

// DamageChunk flips a bit in every copy of a chunk, once each member has one.
func (c *Cluster) DamageChunk(volume blobapi.VolumeID, id blobapi.ChunkID) {
	c.t.Helper()
	testutil.WaitUntil(c.t, Timeout, "every member has the chunk", func() bool {
		return CountCopies(c.t, c.Directories())[id] >= min(len(c.Nodes), blobapi.ReplicaCount)
	})
	for _, directory := range c.Directories() {
		DamageChunk(c.t, directory, volume, id)
	}
}
