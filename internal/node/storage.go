package node

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/storage/agent"
	"github.com/harbornote/shredstore/internal/storage/keymirror"
)

// runStorageNode returns once either the records or the blobs have stopped, and the other after it.
func (n *instance) runStorageNode(ctx context.Context) error {
	directories, err := n.listBlobDirectories()
	if err == nil && n.Storage.IsBlobsOnly {
		// No store registers the address of a node that has signed its own certificate.
		err = n.retryUntilAdmitted(ctx, func(ctx context.Context) error { return n.controller.AdmitNode(ctx, n.self) })
	}
	if err != nil {
		return err
	}
	keymirror.Serve(n.endpoint, n.Environment.FS, n.pinnedDataDirectory)
	repositories := backup.ServeRepositories(n.endpoint, n.Token.Settings, n.blobs)
	parts, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	areRecordsReady, areBlobsReady := n.Storage.IsBlobsOnly, false
	newSetter := func(isPartReady *bool) func(bool) {
		return func(isReady bool) {
			mutex.Lock()
			defer mutex.Unlock()
			*isPartReady = isReady
			n.readiness.Store(areRecordsReady && areBlobsReady)
		}
	}
	parts.Go(func() error { return n.runBlobStore(ctx, directories, newSetter(&areBlobsReady)) })
	if n.Storage.IsBlobsOnly {
		n.refreshPlacement(ctx)
	} else {
		parts.Go(func() error { return n.runRecordStore(ctx, repositories, newSetter(&areRecordsReady)) })
	}
	return parts.Wait()
}

func (n *instance) runRecordStore(ctx context.Context, repositories *backup.Repositories, setReady func(bool)) error {
	return agent.Run(ctx, agent.Config{
		DataDirectory: n.DataDirectory, Endpoint: n.endpoint, Placement: n.watcher, Volumes: n.blobs, Settings: n.Token.Settings,
		Repositories: repositories, Logger: n.Logger, Metrics: n.metrics, SetReady: setReady, FS: n.Environment.FS, Exit: n.Environment.Exit,
		SegmentBytes: n.Storage.SegmentBytes, UserStates: keyclient.New(n.endpoint),
	})
}
