package partition

import (
	"time"

	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (c *Config) setDefaults() {
	if faultswitch.IsEnabled("accelerate-maintenance") {
		c.SegmentBytes, c.RetainedLogBytes, c.ReservedDiskBytes, c.IndexCacheBytes = 128<<10, 512<<10, 256<<10, 1<<10
		c.ReclaimInterval, c.ScrubInterval = 200*time.Millisecond, 5*time.Second
	}
	c.setDefaultsUnwrapped()
}
