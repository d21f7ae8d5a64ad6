package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/receipt"
)

// KeyOptions configure the key role.
type KeyOptions struct {
	// SealStore is "file", which needs SealDirectory, or "tpm", which needs
	// TPMDevice. It has no default, because it decides how safe an erasure is.
	SealStore     string
	SealDirectory string
	TPMDevice     string
	// AllowsVolatileStore permits a SealDirectory on tmpfs. It is off because a reboot of a majority then loses
	// all data. Set it only for a disposable cluster (journal/switches.md).
	AllowsVolatileStore bool
	// StartMarkerFile records that the cluster has run.
	StartMarkerFile string
	// DevAccessKeyFile, if set, holds the first access key of a local cluster.
	DevAccessKeyFile string
	// The remaining fields are as in keyservice.Config.
	Replaces          string
	RoundInterval     time.Duration
	RetainedLogBytes  int64
	CachedUserCount   int
	ExpectedUserCount uint64

	// stopGuard is set by RunProcess.
	stopGuard *stopGuard
}

// Validate checks that exactly one seal store is chosen.
func (o *KeyOptions) Validate() error {
	isFile := o.SealStore == string(receipt.StoreFile) && o.SealDirectory != "" && o.TPMDevice == ""
	isTPM := o.SealStore == string(receipt.StoreTPM) && o.TPMDevice != "" && o.SealDirectory == ""
	if !isFile && !isTPM {
		return fmt.Errorf("a key node needs either --seal-store tpm with --tpm-device, or --seal-store file with --seal-dir: %w",
			wire.ErrInvalid)
	}
	return nil
}

// OpenSealStore opens the chosen store. It refuses a file store inside one of
// copiedDirectories or in memory.
func (o *KeyOptions) OpenSealStore(filesystem vfs.FS, copiedDirectories ...string) (*seal.Store, error) {
	if o.TPMDevice != "" {
		return seal.OpenTPM(o.TPMDevice)
	}
	if isVolatile, err := seal.IsVolatile(o.SealDirectory); err != nil {
		return nil, err
	} else if isVolatile && !o.AllowsVolatileStore {
		return nil, fmt.Errorf("seal directory %s is on tmpfs or ramfs, so a reboot of a majority of key nodes would lose all data; "+
			"mount a disk there or, for a throwaway cluster, pass --allow-volatile-seal-dir: %w", o.SealDirectory, wire.ErrInvalid)
	}
	return seal.OpenFileIn(filesystem, o.SealDirectory, copiedDirectories...)
}

// OpenSealStoreReadOnly opens the chosen store, also beside a running node.
func (o *KeyOptions) OpenSealStoreReadOnly() (*seal.Store, error) {
	if o.TPMDevice != "" {
		return seal.OpenTPMReadOnly(o.TPMDevice)
	}
	return seal.OpenFileReadOnly(o.SealDirectory)
}

func (n *instance) runKeyNode(ctx context.Context, disk *diskprobe.Monitor) error {
	initialAccessKey, err := n.getInitialAccessKey()
	if err != nil {
		return err
	}
	store, err := n.Key.OpenSealStore(n.Environment.FS, n.DataDirectory, n.Token.Settings.BackupRepository, n.Token.Settings.KeyArchive)
	if err != nil {
		return err
	}
	defer store.Close()
	if n.Key.stopGuard != nil {
		n.Key.stopGuard.store.Store(store)
	}
	stopCredentials, err := n.startKeyCredentials(ctx, store)
	if err != nil {
		return err
	}
	defer stopCredentials()
	evidence, err := newFirstStartEvidence(n.Key, n.Token.Settings.ClusterID.String(), n.Token.AuthorityCertificate)
	if err != nil {
		return err
	}
	if err := evidence.probeMarker(); err != nil {
		return err
	}
	writeMarker := sync.OnceFunc(func() {
		if err := evidence.writeMarker(); err != nil {
			n.Logger.Warn("this host cannot record that the cluster has run; pass a writable --start-marker", "error", err)
		}
	})
	setReady := func(isReady bool) {
		if isReady {
			writeMarker()
		}
		n.readiness.Store(isReady)
	}
	n.serveDiscovery()
	storage := storageclient.New(n.endpoint, n.watcher)
	storage.SetVolumes(n.blobs)
	storage.StartObserver(n.Logger)
	return keyservice.Run(ctx, keyservice.Config{
		Name: n.self.Name, Address: n.self.Address, DataDirectory: n.pinnedDataDirectory, Disk: disk, Endpoint: n.endpoint,
		Settings: n.Token.Settings, InitialAccessKey: initialAccessKey, Token: n.Token, AdmitNode: n.admitNode,
		GetClusterVersion: n.watcher.GetClusterVersion, Replaces: n.Key.Replaces, RoundInterval: n.Key.RoundInterval,
		RetainedLogBytes: n.Key.RetainedLogBytes, CachedUserCount: n.Key.CachedUserCount, ExpectedUserCount: n.Key.ExpectedUserCount,
		Storage: storage,
		StartController: func(shared keyservice.ControllerConfig) (func(), error) {
			return n.startController(shared, storage)
		},
		Logger: n.Logger, Metrics: n.metrics, SetReady: setReady, CheckFirstStart: evidence.checkFirstStart,
		FS: n.Environment.FS, Exit: n.Environment.Exit, ListStorageNodes: controller.ListStorageNodes,
	}, store)
}

func (n *instance) startController(shared keyservice.ControllerConfig, storage *storageclient.Client) (stop func(), err error) {
	replica, err := controller.Start(controller.Config{
		Host: shared.Host, Replica: shared.Replica, InitialVoters: shared.InitialVoters, PlanMembership: shared.PlanMembership,
		Directory: shared.Directory, IsRecovered: shared.IsRecovered, KeyIncarnation: shared.Incarnation,
		Endpoint: n.endpoint, Settings: n.Token.Settings, Storage: storage, Logger: n.Logger, Metrics: n.metrics,
		SweepVolume: storage.SweepVolume, ListReferencedVolumes: storage.ListReferencedVolumes,
		ListVolumesWithMissingChunks: storage.ListVolumesWithMissingChunks, IsDevelopment: n.Key.DevAccessKeyFile != "",
	})
	if err != nil {
		return nil, err
	}
	return replica.Stop, nil
}

func (n *instance) getInitialAccessKey() (wire.AccessKey, error) {
	if n.Key.DevAccessKeyFile != "" {
		return ReadAccessKeyFile(n.Key.DevAccessKeyFile)
	}
	return n.Token.InitialAccessKey, nil
}
