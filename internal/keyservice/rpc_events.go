package keyservice

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// changeArchiveTimeout bounds the wait until the key archive holds an administrator's change.
const changeArchiveTimeout = 5 * time.Second

// archivedEventTypes are the events of changes whose loss in a recovery would revive a
// credential or delete data. A gateway acknowledges a change only once it has logged the event.
var archivedEventTypes = []string{
	adminapi.EventAccessKeyRevoked, adminapi.EventAuthorityRotated, adminapi.EventNodeRemoved,
	adminapi.EventPolicyChanged, adminapi.EventBucketDefaultsChanged,
}

func (c leaderCall) recordEvent(event keyapi.Event) (struct{}, error) {
	err := c.logic.RecordEvent(c.ctx, event)
	switch {
	case err != nil:
	case slices.Contains(archivedEventTypes, event.Type):
		err = c.waitUntilChangeIsArchived()
	case c.peer.Role == wire.RoleGateway:
		c.archiver.waitForWorkingCopies(c.ctx, c.state.View().Mark.Sequence)
	}
	return struct{}{}, err
}

// waitUntilChangeIsArchived returns nil once no recovery can undo an applied command.
func (c leaderCall) waitUntilChangeIsArchived() error {
	if c.archiver.waitForSequence(c.ctx, c.state.View().Mark.Sequence, changeArchiveTimeout) {
		return nil
	}
	// Unlike wire.ErrUnavailable, this class is not retried, so the caller gets the reason.
	return fmt.Errorf("the change is in force, but the key archive does not hold it yet; repeat it: %w", wire.ErrOverloaded)
}
