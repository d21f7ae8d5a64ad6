package harness

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/crypto/seal"
)

// GetSealFile returns the path of a key node's seal store.
func (n *Node) GetSealFile() string { return filepath.Join(n.SealDirectory, seal.FileName) }

// CountSealRepairs returns how many repairs of its seal store the node has logged.
func (n *Node) CountSealRepairs() int {
	log, _ := os.ReadFile(n.LogFile) // A node that never started has no log.
	return bytes.Count(log, []byte("has been rewritten"))
}

// DamageSealStore calls damage while the running node is frozen, and waits until the
// node has repaired its seal store.
func (n *Node) DamageSealStore(damage func()) {
	n.t.Helper()
	n.Freeze()
	repairCount := n.CountSealRepairs()
	damage()
	n.Resume()
	WaitUntil(n.t, n.Name+" has repaired its seal store", func() error {
		if n.CountSealRepairs() == repairCount {
			return errors.New("the log shows no new repair")
		}
		return nil
	})
}

// WaitForKeyStatus returns the first status of the key service that meets condition.
func (c *Cluster) WaitForKeyStatus(description string, condition func(keyapi.Status) bool) (status keyapi.Status) {
	c.t.Helper()
	WaitUntil(c.t, description, func() (err error) {
		if _, status, err = c.getStatus(); err == nil && !condition(status) {
			return fmt.Errorf("key service = %+v", status)
		}
		return err
	})
	return status
}
