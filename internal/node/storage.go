package node

import (
	"context"

	"github.com/harbornote/shredstore/internal/storage/agent"
)

func (n *instance) runStorageNode(ctx context.Context) error {
	return agent.Run(ctx, agent.Config{
		DataDirectory: n.DataDirectory, Endpoint: n.endpoint, Placement: n.watcher, Settings: n.Token.Settings,
		Logger: n.Logger, Metrics: n.metrics, SetReady: n.readiness.Store,
	})
}
