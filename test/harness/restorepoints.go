package harness

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/client"
)

// WaitForRestorePoint enables the continuous backup, and returns the ID of a restore point that has every write so far.
func (c *Cluster) WaitForRestorePoint() string {
	c.t.Helper()
	now := time.Now()
	c.RunCLI("policy", "--continuous-backup", "1s")
	var status client.ClusterStatus
	WaitUntil(c.t, "the recovery point has passed the last write", func() error {
		if err := json.Unmarshal([]byte(c.TryCLI("status", "--json").Stdout), &status); err != nil {
			return err
		}
		if continuous := status.Backup.Continuous; continuous == nil || continuous.RecoveryPoint.Before(now) {
			return fmt.Errorf("continuous backup = %+v", continuous)
		}
		return nil
	})
	return status.Backup.Continuous.LastID
}
