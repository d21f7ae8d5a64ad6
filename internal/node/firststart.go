package node

import (
	"fmt"
	"os"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/pki"
)

// maxFirstStartDelay is how long after `init` its key nodes may create the cluster.
const maxFirstStartDelay = 7 * 24 * time.Hour

// firstStartEvidence keeps key nodes on empty mounts from creating a cluster again.
// It depends on neither the data directory nor the seal store.
type firstStartEvidence struct {
	// markerPath is beside the token file, and holds clusterID once a key node has served.
	markerPath, clusterID string
	initializedAt         time.Time
}

func newFirstStartEvidence(tokenFile, clusterID string, authorityCertificate []byte) (firstStartEvidence, error) {
	initializedAt, err := pki.GetCreationTime(authorityCertificate)
	return firstStartEvidence{markerPath: tokenFile + ".used", clusterID: clusterID, initializedAt: initializedAt}, err
}

func (e firstStartEvidence) hasMarker() bool {
	content, _ := os.ReadFile(e.markerPath) // Most hosts have no marker.
	return string(content) == e.clusterID
}

// writeMarker may fail, since the token's directory may be read-only.
func (e firstStartEvidence) writeMarker() error {
	if e.hasMarker() {
		return nil
	}
	return os.WriteFile(e.markerPath, []byte(e.clusterID), 0o600)
}

func (e firstStartEvidence) checkFirstStart() error {
	if e.hasMarker() {
		return fmt.Errorf("%s shows that this cluster has run", e.markerPath)
	}
	if age := time.Since(e.initializedAt); age > maxFirstStartDelay {
		return fmt.Errorf("'shredstore init' ran %s ago, and the first start must follow within %s", age.Round(time.Hour), maxFirstStartDelay)
	}
	return nil
}
