package keyservice

import (
	"context"
	"errors"
	"fmt"
)

// checkFirstStart returns nil unless the cluster may have been created before. Empty
// mounts on every key node look like a first start, so the evidence lies elsewhere.
func (n *node) checkFirstStart(ctx context.Context) error {
	if n.CheckFirstStart != nil {
		if err := n.CheckFirstStart(); err != nil {
			return err
		}
	}
	if n.archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	switch exists, err := n.archive.Exists(ctx); {
	case err != nil:
		return fmt.Errorf("look for a key archive of this cluster: %w", err)
	case exists:
		return errors.New("the backup repository holds a key archive of this cluster")
	}
	return nil
}
