package partition

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// Each new replica needs a flush after the membership change that adds it.
func TestSnapshotForANewReplicaDoesNotWaitForTheFlushInterval(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, Config{flushInterval: time.Hour})
		c.commit(newPut(newUser(0), newKey(0), []byte("value")))
		for range 2 {
			c.startNewNode()
			c.changeVoters(c.nodes...)
		}
		c.expectValue(newUser(0), newKey(0), []byte("value"))
	})
}
