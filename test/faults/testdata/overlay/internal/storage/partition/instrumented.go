package partition

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (c *Config) setDefaults() {
	if faultswitch.IsEnabled("accelerate-maintenance") {
		c.SegmentBytes, c.RetainedLogBytes, c.ReservedDiskBytes, c.IndexCacheBytes = 128<<10, 512<<10, 256<<10, 1<<10
		c.ReclaimInterval, c.ScrubInterval = 200*time.Millisecond, 5*time.Second
	}
	c.setDefaultsUnwrapped()
}

func (r *replica) fetchChunk(id storageapi.ChunkID) ([]byte, error) {
	if faultswitch.IsEnabled("stall-chunk-fetches") {
		return nil, wire.ErrUnavailable
	}
	return r.fetchChunkUnwrapped(id)
}
