package partition

import (
	"bytes"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (s *Server) scrubOnce(hasSuspicion bool) (damagedCount int) {
	progress := scrubProgress{HasSuspicion: hasSuspicion}
	s.scrubReplicas(&progress, func(*scrubProgress) {})
	return progress.DamagedCount
}

func TestScrubResumesAfterARestart(t *testing.T) {
	t.Parallel()
	config, value := newSmallConfig(), newValue(1, 100)
	config.ReclaimInterval = time.Second
	c := newTestCluster(t, 1, config)
	c.commit(newPut(lowerUser, newKey(1), value))
	c.commit(newPut(upperUser, newKey(1), value))
	c.retireLog()
	const earlierDamagedCount = 10
	for index, node := range c.nodes {
		if index == len(c.nodes)-1 {
			node.server.saveScrubProgress(&scrubProgress{DueAt: time.Now(), Cursor: upperUser, DamagedCount: earlierDamagedCount})
		}
		c.damageFiles(node, func(contents []byte) []byte { return bytes.ReplaceAll(contents, value, newValue(2, 100)) })
	}
	restarted := c.nodes[len(c.nodes)-1].server
	testutil.WaitUntil(t, waitTimeout, "the scrub has ended", func() bool { return restarted.loadScrubProgress().LastDamagedCount > 0 })
	if actual := restarted.loadScrubProgress().LastDamagedCount; actual != earlierDamagedCount+1 {
		t.Fatalf("damaged count = %d, expected the earlier %d and the record after the cursor", actual, earlierDamagedCount)
	}
}
