package node

import (
	"context"
	"fmt"
	"net"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// GatewayOptions configure the gateway role.
type GatewayOptions struct {
	// Config holds the TLS files, domains and limits. The node sets the rest.
	gateway.Config
	// S3Address accepts S3 clients.
	S3Address string
	// IsBehindTLSProxy allows plain HTTP beyond loopback, which saves the gateway the work of TLS. It is off because user
	// data then crosses a network in clear. Set it if a proxy terminates TLS and that network is trusted (journal/switches.md).
	IsBehindTLSProxy bool
}

// Validate refuses options under which user data would cross a network in clear.
func (o *GatewayOptions) Validate() error {
	if (o.TLSCertificateFile == "") != (o.TLSKeyFile == "") {
		return fmt.Errorf("--tls-cert and --tls-key go together: %w", wire.ErrInvalid)
	}
	if o.UploadExpiry < 0 || o.KeyCacheUsers < 0 || o.ListingCacheBytes < 0 || o.ChunkCacheBytes < 0 {
		return fmt.Errorf("--upload-expiry %s, --key-cache-users %d, --listing-cache-bytes %d and --chunk-cache-bytes %d must not be negative: %w",
			o.UploadExpiry, o.KeyCacheUsers, o.ListingCacheBytes, o.ChunkCacheBytes, wire.ErrInvalid)
	}
	address, err := net.ResolveTCPAddr("tcp", o.S3Address)
	if err != nil {
		return fmt.Errorf("--s3-listen: %w: %w", err, wire.ErrInvalid)
	}
	if !address.IP.IsLoopback() && o.TLSCertificateFile == "" && !o.IsBehindTLSProxy {
		return fmt.Errorf("--s3-listen %s is beyond loopback, so it needs --tls-cert and --tls-key, or --behind-tls-proxy: %w",
			o.S3Address, wire.ErrInvalid)
	}
	return nil
}

func (n *instance) runGateway(ctx context.Context) error {
	listener, err := n.Environment.Listen(n.Gateway.S3Address)
	if err != nil {
		return fmt.Errorf("listen for S3 clients: %w", err)
	}
	config := n.Gateway.Config
	config.Endpoint, config.Placement, config.Settings = n.endpoint, n.watcher, n.Token.Settings
	config.Volumes = n.blobs
	transport.HandleJSON(n.endpoint, blobapi.MethodListUnreachableNodes, wire.RoleKey, n.blobs.ListUnreachableNodes)
	config.PeerAddress, config.Listener = n.boundAddress, listener
	config.Logger, config.Metrics, config.SetReady = n.Logger, n.metrics, n.readiness.Store
	n.readiness.watcher.Store(n.watcher)
	n.readiness.monitor.Store(n.endpoint.GetMonitor())
	return gateway.Run(ctx, config)
}
