package blob

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

func (e *repairEnvironment) copyChunk(chunk protocol.MissingChunk, firstSource int, class iosched.Class) error {
	if faultswitch.IsEnabled("stall-chunk-fetches") {
		return wire.ErrUnavailable
	}
	return e.copyChunkUnwrapped(chunk, firstSource, class)
}
