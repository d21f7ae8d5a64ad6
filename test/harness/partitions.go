package harness

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/client"
)

// ListPartitions returns the output of `shredstore partition list`.
func (c *Cluster) ListPartitions() []client.PartitionStatus {
	c.t.Helper()
	var response client.PartitionsResponse
	RequireNoError(c.t, json.Unmarshal([]byte(c.RunCLI("partition", "list", "--json")), &response))
	return response.Partitions
}

// SplitPartition waits until the partition can split, which a new one cannot at once.
func (c *Cluster) SplitPartition(id uint32) {
	c.t.Helper()
	WaitUntil(c.t, fmt.Sprint("partition ", id, " splits"), func() error {
		if result := c.TryCLI("partition", "split", fmt.Sprint(id)); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}
