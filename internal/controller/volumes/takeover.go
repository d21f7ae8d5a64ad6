package volumes

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// checkTakeover returns nil if another node may register the disk of request.PreviousNode.
func (c *Cluster) checkTakeover(request blobapi.DiskRegistration) error {
	previous, isKnown := c.Nodes[request.PreviousNode]
	if !isKnown {
		previous.Name = request.PreviousNode.String()
	}
	if !previous.IsRemoved {
		return fmt.Errorf("the disk belongs to node %s, which has not been removed: %w", previous.Name, wire.ErrConflict)
	}
	// A write names no disk, so the nodes of a volume's members must not change while it takes writes.
	for _, record := range c.State.ListRecords() {
		if record.IsWritable() && record.IsAssignedTo(request.ID) {
			return fmt.Errorf("volume %s on the disk of removed node %s is not sealed yet: %w", record.ID, previous.Name, wire.ErrConflict)
		}
	}
	return nil
}
