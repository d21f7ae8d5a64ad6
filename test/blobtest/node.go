package blobtest

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const zoneCount = 3

// Node is a blob node, across restarts. A test may change Directories while it is stopped.
type Node struct {
	Name        string
	ID          wire.NodeID
	Directories []string

	cluster  *Cluster
	endpoint *transport.Endpoint
	watcher  *blobclient.Watcher
	isReady  atomic.Bool
	metrics  *prometheus.Registry
	// stop is nil unless the node runs.
	stop func()
}

// AddNode starts one more node, in the next zone.
func (c *Cluster) AddNode() *Node {
	name, directory := fmt.Sprint("blob-", len(c.Nodes)+1), c.t.TempDir()
	n := &Node{Name: name, ID: wire.NewNodeID(name), cluster: c, endpoint: c.network.AddEndpoint(name, wire.RoleStorage)}
	n.endpoint.RaiseClusterVersion(wire.MaxClusterVersion)
	for index := range c.options.DisksPerNode {
		n.Directories = append(n.Directories, filepath.Join(directory, fmt.Sprint("disk-", index+1)))
	}
	c.controller.changeNode(n.ID, func(node *volumes.Node) {
		node.Node = placement.Node{Name: name, Role: wire.RoleStorage, Zone: fmt.Sprint("zone-", len(c.Nodes)%zoneCount), Host: name}
	})
	c.Nodes = append(c.Nodes, n)
	c.t.Cleanup(n.Stop)
	n.Start()
	return n
}

// Start starts a node that is stopped, with nothing in memory.
func (n *Node) Start() {
	c := n.cluster
	controller := n.endpoint.To(c.controllerID)
	n.watcher, n.metrics = blobclient.NewWatcher(n.endpoint, controller, nil), prometheus.NewRegistry()
	config := blob.Config{Directories: n.Directories, Endpoint: n.endpoint, Controller: controller, Volumes: n.watcher, Metrics: n.metrics, SetReady: n.isReady.Store}
	if c.options.Configure != nil {
		c.options.Configure(n, &config)
	}
	watcher, store := n.watcher, blob.NewStore(config)
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() { watcher.Run(ctx) })
	running.Go(func() {
		if err := store.Run(ctx); err != nil {
			c.t.Errorf("node %s: %v", n.Name, err)
		}
	})
	n.stop = func() {
		cancel()
		running.Wait()
	}
}

// Stop closes the node's disks. It does nothing if the node is stopped.
func (n *Node) Stop() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// IsReady reports whether the node has registered its disks and loaded their volumes.
func (n *Node) IsReady() bool { return n.isReady.Load() }

// Drain has the controller move the node's volumes elsewhere.
func (n *Node) Drain() {
	n.cluster.controller.changeNode(n.ID, func(node *volumes.Node) { node.IsDraining = true })
}

// Remove stops the node and tells the controller that it will not return.
func (n *Node) Remove() {
	n.Stop()
	n.cluster.controller.changeNode(n.ID, func(node *volumes.Node) { node.IsRemoved = true })
}

// GetMetric returns the sum of the samples of shredstore_blob_NAME since the node last started.
func (n *Node) GetMetric(name string) (sum float64) {
	for _, family := range testutil.RequireValue(n.metrics.Gather()) {
		if family.GetName() != "shredstore_blob_"+name {
			continue
		}
		for _, metric := range family.GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
		return sum
	}
	panic("no metric is called " + name)
}
