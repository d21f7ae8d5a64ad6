package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

// maxFirstStartDelay is how long after `init` its key nodes may create the cluster.
const maxFirstStartDelay = 7 * 24 * time.Hour

// firstStartEvidence keeps key nodes on empty mounts from creating a cluster again.
// It depends on neither the data directory nor the seal store.
type firstStartEvidence struct {
	// markerPath holds clusterID once a key node has served.
	markerPath, clusterID string
	initializedAt         time.Time
	allowsVolatileMarker  bool
}

func newFirstStartEvidence(options KeyOptions, clusterID string, authorityCertificate []byte) (firstStartEvidence, error) {
	initializedAt, err := pki.GetCreationTime(authorityCertificate)
	return firstStartEvidence{
		markerPath: options.StartMarkerFile, clusterID: clusterID, initializedAt: initializedAt, allowsVolatileMarker: options.AllowsVolatileStore,
	}, err
}

func (e firstStartEvidence) hasMarker() bool {
	content, _ := os.ReadFile(e.markerPath) // Most hosts have no marker.
	return string(content) == e.clusterID
}

func (e firstStartEvidence) writeMarker() error {
	if e.hasMarker() {
		return nil
	}
	// Nodes that share a token also share the marker, so it is written in place.
	file, err := os.OpenFile(e.markerPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(e.clusterID)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(vfs.Default, filepath.Dir(e.markerPath)))
}

// probeMarker fails if writeMarker would, while a later start would take the marker's absence for a new cluster.
// It accepts a path that checkMarkerPath refuses, such as one beside a read-only token: nothing relies on that.
func (e firstStartEvidence) probeMarker() error {
	if e.hasMarker() || e.checkMarkerPath() != nil {
		return nil
	}
	file, err := os.OpenFile(e.markerPath, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		if file, err = os.CreateTemp(filepath.Dir(e.markerPath), ".start-marker-*"); err == nil {
			_, err = file.WriteString(e.clusterID)
			err = errors.Join(err, file.Sync(), os.Remove(file.Name()))
		}
	}
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("this host cannot record that the cluster has run; pass a writable --start-marker in place of %s: %w", e.markerPath, err)
	}
	return nil
}

// checkMarkerPath fails unless an earlier start would have left a marker.
func (e firstStartEvidence) checkMarkerPath() error {
	err := unix.Access(e.markerPath, unix.R_OK|unix.W_OK)
	if errors.Is(err, os.ErrNotExist) {
		err = unix.Access(filepath.Dir(e.markerPath), unix.W_OK)
	}
	if err != nil || e.allowsVolatileMarker {
		return err
	}
	if isVolatile, err := seal.IsVolatile(filepath.Dir(e.markerPath)); !isVolatile {
		return err
	}
	return errors.New("tmpfs or ramfs")
}

func (e firstStartEvidence) checkFirstStart() error {
	if e.hasMarker() {
		return fmt.Errorf("%s shows that this cluster has run", e.markerPath)
	}
	if age := time.Since(e.initializedAt); age > maxFirstStartDelay {
		return fmt.Errorf("'shredstore init' ran %s ago, and the first start must follow within %s", age.Round(time.Hour), maxFirstStartDelay)
	}
	if err := e.checkMarkerPath(); err != nil {
		return fmt.Errorf("%w (--start-marker %s: %w)", keyservice.ErrNoStartMarker, e.markerPath, err)
	}
	return nil
}
