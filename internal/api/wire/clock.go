package wire

import (
	"fmt"
	"time"
)

// MaxClockOffset is how far a node's wall clock may be from the key nodes' before it counts
// as wrong. S3 signatures tolerate the same.
const MaxClockOffset = 15 * time.Minute

// CheckClockOffset returns an error if offset exceeds MaxClockOffset in either direction.
func CheckClockOffset(offset time.Duration) error {
	if offset.Abs() > MaxClockOffset {
		return fmt.Errorf("the node's clock differs from the cluster's by %s, expected at most %s", offset.Round(time.Second), MaxClockOffset)
	}
	return nil
}
