package harness

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (c *Cluster) getStatus() (status client.ClusterStatus, keyStatus keyapi.Status, err error) {
	if status, err = c.Client.GetStatus(c.t.Context()); err != nil {
		return status, keyStatus, err
	}
	if status.KeyServiceError != "" {
		return status, keyStatus, errors.New(status.KeyServiceError)
	}
	err = json.Unmarshal(status.KeyService, &keyStatus)
	return status, keyStatus, err
}

// GetKeyStatus returns the key leader's status.
func (c *Cluster) GetKeyStatus() (keyapi.Status, error) {
	_, keyStatus, err := c.getStatus()
	return keyStatus, err
}

// FindKeyLeader returns the leader of the key service, once it has one.
func (c *Cluster) FindKeyLeader() *Node {
	c.t.Helper()
	var keyStatus keyapi.Status
	WaitUntil(c.t, "the key service has a leader", func() (err error) {
		_, keyStatus, err = c.getStatus()
		return err
	})
	return c.GetNode(keyStatus.Leader)
}

// CheckRepaired returns nil if every node is ready, every partition and volume is fully
// replicated, and every key node votes and holds a share of the root.
func (c *Cluster) CheckRepaired() error {
	for _, node := range c.ListNodes(wire.AllRoles) {
		if !node.IsReady(c.t.Context()) {
			return fmt.Errorf("%s is not ready", node.Name)
		}
	}
	status, keyStatus, err := c.getStatus()
	if err != nil {
		return err
	}
	return CheckRedundancy(status, keyStatus)
}

// CheckRedundancy is the part of CheckRepaired that the two statuses decide.
func CheckRedundancy(status client.ClusterStatus, keyStatus keyapi.Status) error {
	switch {
	case status.Partitions != client.PartitionCounts{Total: status.Partitions.Total}:
		return fmt.Errorf("partitions = %+v", status.Partitions)
	case status.Volumes.UnderReplicated+status.Volumes.Moving > 0:
		return fmt.Errorf("volumes = %+v", status.Volumes)
	case keyStatus.Replacement != "" || !keyStatus.RootOpen:
		return fmt.Errorf("key service = %+v", keyStatus)
	}
	for _, member := range keyStatus.Members {
		if !member.Voter || !member.HasShare || member.IsCatchingUp {
			return fmt.Errorf("key service member = %+v", member)
		}
	}
	return nil
}
