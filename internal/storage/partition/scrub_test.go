package partition

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/partition/maintenance"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func (s *Server) scrubOnce(hasSuspicion bool) (damagedCount int) {
	progress := maintenance.ScrubProgress{HasSuspicion: hasSuspicion}
	s.scrubber.ScrubRecords(s.ctx, &progress, func(*maintenance.ScrubProgress) {})
	return progress.DamagedCount
}

func TestScrubResumesAfterARestart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		config, value := newSmallConfig(), newValue(1, 100)
		config.ReclaimInterval = time.Second
		c := newTestCluster(t, 1, config)
		c.commit(newPut(lowerUser, newKey(1), value))
		c.commit(newPut(upperUser, newKey(1), value))
		c.retireLog()
		const earlierDamagedCount = 10
		for index, node := range c.nodes {
			if index == len(c.nodes)-1 {
				node.server.scrubber.SaveProgress(&maintenance.ScrubProgress{DueAt: time.Now(), Cursor: upperUser, DamagedCount: earlierDamagedCount})
			}
			c.damageFiles(node, func(contents []byte) []byte { return bytes.ReplaceAll(contents, value, newValue(2, 100)) })
		}
		restarted := c.nodes[len(c.nodes)-1].server
		testutil.WaitUntil(t, waitTimeout, "the scrub has ended", func() bool { return restarted.scrubber.LoadProgress().LastDamagedCount > 0 })
		if actual := restarted.scrubber.LoadProgress().LastDamagedCount; actual != earlierDamagedCount+1 {
			t.Fatalf("damaged count = %d, expected the earlier %d and the record after the cursor", actual, earlierDamagedCount)
		}
	})
}

func TestReadWithoutAnIntactCopyStartsAScrub(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, value := newTestCluster(t, 1, newSmallConfig()), newUser(1), newValue(1, 100)
		c.commit(newPut(user, newKey(1), value))
		c.retireLog()
		for _, node := range c.nodes {
			c.damageFiles(node, func(contents []byte) []byte { return bytes.ReplaceAll(contents, value, newValue(2, 100)) })
		}
		hasCountedDamage := func(node *testNode) bool { return node.server.CountDamagedRecords() == 1 }
		if time.Sleep(time.Minute); slices.ContainsFunc(c.nodes, hasCountedDamage) {
			t.Fatal("a scrub ran before the read")
		}
		if _, err := c.client.Get(t.Context(), user, newKey(1)); !errors.Is(err, wire.ErrCorrupt) {
			t.Fatalf("error = %v, expected %v", err, wire.ErrCorrupt)
		}
		testutil.WaitUntil(t, waitTimeout, "a scrub has counted the record", func() bool { return slices.ContainsFunc(c.nodes, hasCountedDamage) })
	})
}

func TestDamagedPackIsKeptUntilPeersReturnAndRepairIt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		c.commit(newPut(user, newKey(1), newValue(1, 3000)))
		c.retireLog()
		damaged, peers := c.nodes[0], c.nodes[1:]
		for _, peer := range peers {
			c.stopNode(peer)
		}
		const marker = "not a trailer"
		c.damageFiles(damaged, func(contents []byte) []byte { return append(contents, marker...) })
		hasDamagedPack := func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(damaged.readFiles())), func(contents []byte) bool { return bytes.HasSuffix(contents, []byte(marker)) })
		}
		testutil.WaitUntil(t, waitTimeout, "a scrub and a reclamation have run", func() bool {
			return !damaged.server.scrubber.HasPendingRequest() && !damaged.server.scrubber.LoadProgress().HasSuspicion && damaged.server.reclaimPassCount.Load() > 0
		})
		if !hasDamagedPack() {
			t.Error("the damaged pack was deleted before its values were repaired")
		}
		for _, peer := range peers {
			c.startNode(peer)
		}
		testutil.WaitUntil(t, waitTimeout, "the value is repaired and the pack deleted", func() bool { return damaged.hasIntactCopy(user, newKey(1)) && !hasDamagedPack() })
	})
}
