package keyservice

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// ErrNoStartMarker is an error of Config.CheckFirstStart: the host could not have recorded an earlier start.
var ErrNoStartMarker = errors.New("this host cannot record whether the cluster has run")

// checkFirstStart returns nil unless the cluster may have been created before. Empty mounts on every
// key node look like a first start, so either the host or the repository must show that it is one.
func (n *node) checkFirstStart(ctx context.Context) error {
	var hostError error
	if n.CheckFirstStart != nil {
		hostError = n.CheckFirstStart()
	}
	if n.archive == nil || (hostError != nil && !errors.Is(hostError, ErrNoStartMarker)) {
		return hostError
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	switch exists, err := n.archive.Exists(ctx); {
	case err != nil && !errors.Is(err, repository.ErrNotMounted):
		return fmt.Errorf("look for a key archive of this cluster: %w", err)
	case exists:
		return errors.New("the backup repository holds a key archive of this cluster")
	case hostError == nil || repository.HasCreationPermit(n.Settings.GetKeyArchive(), n.Settings.ClusterID):
	case n.Token.HasCreationPermit:
		// A mount may hide the permit from the first leader, and it would later admit a second cluster.
		return fmt.Errorf("%w, and %s lacks the file that 'shredstore init' wrote there (if the cluster has never run, "+
			"run 'init' again with the repository mounted)", hostError, n.Settings.GetKeyArchive())
	case err != nil:
		return fmt.Errorf("%w, and %w (if the cluster has never run, 'shredstore key-service confirm-archive' accepts that directory)", hostError, err)
	}
	return nil
}
