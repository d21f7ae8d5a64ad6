package repository

import (
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// unreadableTimeout is how long one file must fail before it counts as damaged. It is below failureTimeout.
const unreadableTimeout = 20 * time.Second

// OpenBackups is OpenCluster for the files of data backups. Storage with checksums reports damage as a read error,
// so a read fails with wire.ErrCorrupt once it has failed for unreadableTimeout while the cluster's marker was readable.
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
	// failingSince is the first failure of the file after the last one of the probe.
	failingSince time.Time
}

// classifyFailure returns err, the result of an attempt, or else an error that wraps only wire.ErrCorrupt.
func (d *unreadableDetector) classifyFailure(err error, isReadable func(name string) bool) error {
	switch {
	case d.probeName == "" || !isReadable(d.probeName):
		d.failingSince = time.Time{}
	case d.failingSince.IsZero():
		d.failingSince = time.Now()
	case time.Since(d.failingSince) >= d.timeout:
		return fmt.Errorf("reads have failed for %s while the repository was available (%s): %w", d.timeout, err.Error(), wire.ErrCorrupt)
	}
	return err
}

// isMediumError reports whether err is how a filesystem reports a bad sector or checksum.
func isMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}

// mayIndicateDamage is false for the transient errors that load causes. S3 throttles each prefix separately.
func mayIndicateDamage(err error) bool {
	response := minio.ToErrorResponse(err)
	return err != nil && isTransient(err) && response.Code != "SlowDown" && response.StatusCode != http.StatusTooManyRequests
}
