package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/agent"
)

// A node converts its files when it starts, so the checks in this file run first. After
// a refusal the node's earlier release still starts. They pass if no older node is running.

const (
	// releaseCheckTimeout bounds the wait for peers that do not answer.
	releaseCheckTimeout = 2 * time.Second
	restartAdvice       = "or stop all nodes before starting any with this release"
)

// fetchPeerVersions returns the newest cluster version that each running peer supports.
func fetchPeerVersions(ctx context.Context, endpoint *transport.Endpoint, peers []transport.PeerInfo) map[transport.PeerInfo]wire.ClusterVersion {
	ctx, cancel := context.WithTimeout(ctx, releaseCheckTimeout)
	defer cancel()
	versions := map[transport.PeerInfo]wire.ClusterVersion{}
	var mutex sync.Mutex
	var handshakes sync.WaitGroup
	for _, peer := range peers {
		handshakes.Go(func() {
			if identified, version, err := endpoint.IdentifyWithVersion(ctx, peer.Role, peer.Address); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				versions[identified] = version
			}
		})
	}
	handshakes.Wait()
	return versions
}

// checkClusterVersion fails if older key nodes run a cluster that is below wire.MinClusterVersion.
// The node has no certificate yet, so it asks for the authority, which leaves generation 0 at that version.
func (n *instance) checkClusterVersion(ctx context.Context) error {
	if n.Token.Settings.InitialVersion >= wire.MinClusterVersion || n.hasSeenLaterGeneration() {
		return nil
	}
	credentials, err := n.Token.NewCredentials(n.self.Name)
	if err != nil {
		return err
	}
	endpoint := transport.NewEndpoint(transport.Config{Credentials: credentials, Dial: n.Environment.Dial})
	defer endpoint.Close()
	var keyNodes []transport.PeerInfo
	for _, address := range n.JoinAddresses {
		keyNodes = append(keyNodes, transport.PeerInfo{Role: wire.RoleKey, Address: address})
	}
	for _, keyNode := range n.Token.Settings.KeyNodes {
		keyNodes = append(keyNodes, transport.PeerInfo{Role: wire.RoleKey, Address: keyNode.Address})
	}
	var refusal error
	for peer, version := range fetchPeerVersions(ctx, endpoint, keyNodes) {
		if version < wire.MinClusterVersion {
			return fmt.Errorf("the key node at %s runs release 0.2.0 or earlier; upgrade the cluster to 0.3.0 first, %s: %w",
				peer.Address, restartAdvice, wire.ErrConflict)
		}
		endpoint.SetPeer(peer)
		if err := fetchAuthoritiesFrom(ctx, endpoint.To(peer.ID), credentials); err == nil && version < wire.ClusterVersion3 {
			refusal = fmt.Errorf("the cluster is at version 1; finish its upgrade to 0.3.0 first, %s: %w", restartAdvice, wire.ErrConflict)
		}
	}
	if credentials.GetTrust().GetGeneration() > 0 {
		return nil
	}
	return refusal
}

// hasSeenLaterGeneration ignores a credentials file that is missing or damaged, which loadCredentials reports.
func (n *instance) hasSeenLaterGeneration() bool {
	var saved pki.Saved
	if content, err := os.ReadFile(filepath.Join(n.DataDirectory, credentialsFileName)); err == nil && n.DataDirectory != "" {
		saved, _ = pki.ParseSaved(string(content))
	}
	return max(saved.Authorities.GetGeneration(), n.credentials.GetTrust().GetGeneration()) > 0
}

// checkMigration fails if the storage node still has chunk files while an older node runs. That
// node may write more of them, which this release refuses.
func (n *instance) checkMigration(ctx context.Context) error {
	if n.Token.Settings.InitialVersion >= wire.MinClusterVersion || !agent.HasChunkFiles(n.DataDirectory) {
		return nil
	}
	_, err := n.watcher.WaitForMap(ctx, func(current *placement.Map) bool { return current.Version != placement.Version{} })
	if err != nil || n.watcher.GetClusterVersion() >= wire.ClusterVersion3 {
		return err
	}
	for peer, version := range fetchPeerVersions(ctx, n.endpoint, n.endpoint.ListPeers(wire.AllRoles)) {
		if version < wire.ClusterVersion3 {
			return fmt.Errorf("the node's chunk files have not all moved to volumes, and the %s node at %s runs an older release; "+
				"let release 0.3.0 finish the move first, %s: %w", peer.Role, peer.Address, restartAdvice, wire.ErrConflict)
		}
	}
	return nil
}
