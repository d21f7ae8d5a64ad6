package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// releaseCheckTimeout bounds the wait for key nodes that do not answer.
	releaseCheckTimeout = 2 * time.Second
	restartAdvice       = "or stop all nodes before starting any with this release"
)

// keyNodeVersion is what a running key node shows of the cluster version.
type keyNodeVersion struct {
	address string
	// maxVersion is the newest version that its release supports.
	maxVersion wire.ClusterVersion
	// hasReachedMinVersion means that it refuses the releases before wire.MinClusterVersion.
	hasReachedMinVersion bool
}

// checkClusterVersion fails if key nodes of earlier releases run a cluster that is below wire.MinClusterVersion.
// It precedes every change of a file, so after a refusal the node's earlier release still starts.
func (n *instance) checkClusterVersion(ctx context.Context) error {
	if n.Token.Settings.InitialVersion >= wire.MinClusterVersion {
		return nil
	}
	addresses := slices.Clone(n.JoinAddresses)
	for _, keyNode := range n.Token.Settings.KeyNodes {
		addresses = append(addresses, keyNode.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, releaseCheckTimeout)
	defer cancel()
	var versions []keyNodeVersion
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, address := range addresses {
		probes.Go(func() {
			version, err := n.probeKeyNode(ctx, address)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			versions = append(versions, version)
			if version.hasReachedMinVersion {
				cancel()
			}
		})
	}
	probes.Wait()
	return checkKeyNodeVersions(versions)
}

// checkKeyNodeVersions passes if no key node runs, as in a restart of all nodes. It ignores an
// outdated key node that another one refuses, because the version never decreases.
func checkKeyNodeVersions(versions []keyNodeVersion) error {
	if len(versions) == 0 || slices.ContainsFunc(versions, func(version keyNodeVersion) bool { return version.hasReachedMinVersion }) {
		return nil
	}
	for _, version := range versions {
		if version.maxVersion < wire.MinClusterVersion {
			return fmt.Errorf("the key node at %s runs a release before 0.5.0; upgrade the cluster to 0.5.0 first, %s: %w",
				version.address, restartAdvice, wire.ErrConflict)
		}
	}
	return fmt.Errorf("the cluster is below version %d; finish its upgrade to 0.5.0 until `shredstore status` shows that version, %s: %w",
		wire.MinClusterVersion, restartAdvice, wire.ErrConflict)
}

// probeKeyNode fails if no key node answers at address. This node has no certificate yet, so it cannot ask
// for the cluster version. It offers the one before wire.MinClusterVersion instead, and observes whether that is refused.
func (n *instance) probeKeyNode(ctx context.Context, address string) (keyNodeVersion, error) {
	version := keyNodeVersion{address: address}
	credentials, err := n.Token.NewCredentials(n.self.Name)
	if err != nil {
		return version, err
	}
	config := transport.Config{Credentials: credentials, Dial: n.Environment.Dial, Clock: n.Environment.Clock}
	current := transport.NewEndpoint(config)
	defer current.Close()
	var peer transport.PeerInfo
	peer, version.maxVersion, err = current.IdentifyWithVersion(ctx, wire.RoleKey, address)
	if err != nil || version.maxVersion < wire.MinClusterVersion {
		return version, err
	}
	config.OfferedVersion = wire.MinClusterVersion - 1
	outdated := transport.NewEndpoint(config)
	defer outdated.Close()
	outdated.SetPeer(peer)
	_, err = transport.CallJSON[[]transport.PeerInfo](ctx, outdated.To(peer.ID), transport.LaneControl, methodListKeyNodes, keyNodeQuery{})
	version.hasReachedMinVersion = errors.Is(err, wire.ErrDenied)
	if version.hasReachedMinVersion {
		return version, nil
	}
	return version, err
}
