package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// DefaultBlobDirectory is the blob directory within the data directory of a node that names none.
	DefaultBlobDirectory = "blobs"
	blobMountsFileName   = "blob-mounts.json"
	// placementRefreshInterval is how often a node without partitions asks for the key nodes' addresses.
	placementRefreshInterval = 2 * time.Second
)

// StorageOptions configure the storage role.
type StorageOptions struct {
	// BlobDirectories holds one directory for each disk.
	BlobDirectories []string
	// IsBlobsOnly means that the node holds no partition, and IsRecordsOnly that it has no blob disk. They keep large objects
	// off the disks of partitions. They are off because each kind then needs three nodes. Set them in a large cluster (journal/switches.md).
	IsBlobsOnly, IsRecordsOnly bool
	// SegmentBytes is as in partition.Config. Only tests set it.
	SegmentBytes int64
}

// Validate makes the directories absolute, and refuses one that is empty or repeated.
func (o *StorageOptions) Validate() (err error) {
	if o.IsRecordsOnly && (o.IsBlobsOnly || len(o.BlobDirectories) > 0) {
		return fmt.Errorf("--records-only excludes --blobs-only and --blob-dir: %w", wire.ErrInvalid)
	}
	for index, directory := range o.BlobDirectories {
		if o.BlobDirectories[index], err = filepath.Abs(directory); err != nil {
			return err
		}
		if directory == "" || slices.Contains(o.BlobDirectories[:index], o.BlobDirectories[index]) {
			return fmt.Errorf("--blob-dir %q is empty or given twice: %w", directory, wire.ErrInvalid)
		}
	}
	return nil
}

// startVolumeWatcher keeps the map of volumes current until ctx ends.
func (n *instance) startVolumeWatcher(ctx context.Context) {
	n.volumeWatcher = blobclient.NewWatcher(n.endpoint, placement.NewClient(n.endpoint), n.Logger)
	n.blobs = blobclient.New(n.endpoint, n.volumeWatcher)
	n.background.Go(func() { n.volumeWatcher.Run(ctx) })
}

// listBlobDirectories adds the default directory if none is named, or if it holds a disk: the
// volumes of a node that started without --blob-dir must not vanish when it is given disks.
func (n *instance) listBlobDirectories() ([]string, error) {
	directories := n.Storage.BlobDirectories
	defaultDirectory, err := filepath.Abs(filepath.Join(n.DataDirectory, DefaultBlobDirectory))
	if err != nil {
		return nil, err
	}
	hasMoved, err := blob.CheckForCopies(directories, defaultDirectory)
	if hasMoved {
		n.Logger.Info("the default blob directory is not used, because its disk has moved to a --blob-dir", "directory", defaultDirectory)
	}
	if err != nil || hasMoved || slices.Contains(directories, defaultDirectory) {
		return directories, err
	}
	hasDefaultDisk := blob.IsDiskDirectory(defaultDirectory)
	if hasDefaultDisk && n.Storage.IsRecordsOnly {
		return nil, fmt.Errorf("%s is a blob disk; start the node without --records-only, or retire the disk by moving the directory away: %w",
			defaultDirectory, wire.ErrConflict)
	}
	if hasDefaultDisk || (len(directories) == 0 && !n.Storage.IsRecordsOnly) {
		directories = append(slices.Clone(directories), defaultDirectory)
	}
	return directories, nil
}

// runBlobStore serves the node's blob disks until ctx ends, and calls setReady once they are open.
// It also runs without directories, because the replies to its heartbeats keep the map of volumes current.
func (n *instance) runBlobStore(ctx context.Context, directories []string, setReady func(bool)) error {
	mountsFile, err := filepath.Abs(filepath.Join(n.DataDirectory, blobMountsFileName))
	if err != nil {
		return err
	}
	config := blob.Config{
		Directories: directories, Cluster: n.Token.Settings.ClusterID, Endpoint: n.endpoint, Controller: placement.NewClient(n.endpoint),
		Volumes: n.volumeWatcher, Logger: n.Logger, Metrics: n.metrics, SetReady: setReady, MountsFile: mountsFile, Address: n.self.Address,
		Filesystem: n.Environment.FS,
	}
	if !n.Storage.IsBlobsOnly {
		config.RecordsDirectory = n.DataDirectory
	}
	return blob.NewStore(config).Run(ctx)
}

// refreshPlacement does for a node without partitions what the replies to its heartbeats would.
func (n *instance) refreshPlacement(ctx context.Context) {
	for wait.Sleep(ctx, placementRefreshInterval) == nil {
		n.watcher.RequestRefresh()
	}
}
