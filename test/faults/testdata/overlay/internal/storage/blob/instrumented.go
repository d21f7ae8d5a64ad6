package blob

import (
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

func (e *repairEnvironment) copyChunk(chunk protocol.MissingChunk, firstSource int, class iosched.Class, memory *semaphore.Weighted) error {
	if faultswitch.IsEnabled("stall-chunk-fetches") {
		return wire.ErrUnavailable
	}
	return e.copyChunkUnwrapped(chunk, firstSource, class, memory)
}
