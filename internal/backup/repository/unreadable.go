package repository

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// unreadableTimeout is how long one file must fail before it counts as damaged. It is below failureTimeout.
const unreadableTimeout = 20 * time.Second

// OpenBackups is OpenCluster for the files of data backups. Storage with checksums reports damage as a read error,
// so a read fails with wire.ErrCorrupt once it has failed for unreadableTimeout while the repository answered for the
// cluster's marker and, in a bucket, for another name in the file's directory. An archived file fails so at once.
func OpenBackups(location string, cluster wire.ClusterID) (Repository, error) {
	opened, err := OpenCluster(location, cluster)
	detector := unreadableDetector{probeName: GetMarkerName(cluster), timeout: unreadableTimeout}
	switch files := opened.(type) {
	case *directory:
		files.unreadable = detector
	case *bucket:
		files.unreadable = detector
	}
	return opened, err
}

// unreadableDetector tells a damaged file from an outage. Each read uses a copy. The zero value detects nothing.
type unreadableDetector struct {
	probeName string
	timeout   time.Duration
	// failingSince is the first failure of the file after its last progress, and after the last failure of a probe.
	failingSince time.Time
}

// checkFailure returns err, the result of an attempt that may be damage, or else an error that wraps only
// wire.ErrCorrupt. isAvailable probes the repository with a read of the file called probeName.
func (d *unreadableDetector) checkFailure(err error, isAvailable func(probeName string) bool) error {
	switch {
	case d.probeName == "" || !isAvailable(d.probeName):
		d.resetFailures()
	case !d.isSuspecting():
		d.failingSince = time.Now()
	case time.Since(d.failingSince) >= d.timeout:
		return fmt.Errorf("reads have failed for %s while the repository was available (%s): %w", d.timeout, err.Error(), wire.ErrCorrupt)
	}
	return err
}

func (d *unreadableDetector) resetFailures() { d.failingSince = time.Time{} }

// isSuspecting reports whether further failures may show that the file is damaged.
func (d *unreadableDetector) isSuspecting() bool { return !d.failingSince.IsZero() }
