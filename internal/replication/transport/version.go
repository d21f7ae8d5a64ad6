package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

var errOutdatedPeer = errors.New("its release does not support the cluster version")

// protocolNames are offered with ALPN, newest first. There is one for each cluster version.
var protocolNames = func() (names []string) {
	for version := wire.MaxClusterVersion; version >= wire.ClusterVersion1; version-- {
		names = append(names, fmt.Sprint("shredstore/", version))
	}
	return names
}()

// listProtocolNames returns the names to offer in a dial.
func (c *Config) listProtocolNames() []string {
	if c.OfferedVersion == 0 {
		return protocolNames
	}
	return protocolNames[wire.MaxClusterVersion-c.OfferedVersion:][:1]
}

// getSharedVersion returns the newest cluster version that both ends support.
func getSharedVersion(socket *tls.Conn) wire.ClusterVersion {
	index := slices.Index(protocolNames, socket.ConnectionState().NegotiatedProtocol)
	if index < 0 {
		return wire.ClusterVersion1
	}
	return wire.MaxClusterVersion - wire.ClusterVersion(index)
}

// RaiseClusterVersion records that the cluster has reached version. From then on
// the endpoint refuses every request, message and reply of a node whose release
// does not support it, also on connections that are already open.
func (e *Endpoint) RaiseClusterVersion(version wire.ClusterVersion) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.clusterVersion.Store(uint32(max(e.GetClusterVersion(), version)))
}

// GetClusterVersion returns the largest version passed to RaiseClusterVersion.
func (e *Endpoint) GetClusterVersion() wire.ClusterVersion {
	return max(wire.ClusterVersion(e.clusterVersion.Load()), wire.ClusterVersion1)
}

func (s *serverConnection) checkVersion() error {
	minVersion := cmp.Or(s.endpoint.config.OfferedVersion, wire.MinClusterVersion)
	if required := max(s.endpoint.GetClusterVersion(), minVersion); s.version < required {
		class := wire.ErrDenied
		if s.peer.Role == wire.RoleGateway {
			class = wire.ErrUnavailable // A running gateway would answer its clients with 403 for wire.ErrDenied.
		}
		return fmt.Errorf("the cluster is at version %d, and this node's release supports only version %d; upgrade the node: %w",
			required, s.version, class)
	}
	return nil
}
