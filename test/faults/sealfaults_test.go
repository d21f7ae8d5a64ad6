package faults

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// sealStoreFaults affect every key node, and none needs `node confirm`.
var sealStoreFaults = []fault{
	{"seal stores deleted under running nodes", func(i *injector) {
		i.damageRunningStores(func(node *harness.Node) { harness.RequireNoError(i.t, os.RemoveAll(node.SealDirectory)) })
	}},
	{"seal stores truncated under running nodes", func(i *injector) {
		i.damageRunningStores(func(node *harness.Node) { harness.RequireNoError(i.t, os.Truncate(node.GetSealFile(), 0)) })
	}},
	{"a flipped bit in every seal store at rest", (*injector).flipSealBits},
	{"rolling restart with the seal stores unmounted", (*injector).restartWithoutSealStores},
}

func TestSealStoreFaults(t *testing.T) { startRun(t, 3).checkFaults(1, sealStoreFaults) }

func (i *injector) recordSealFault(node *harness.Node) {
	if node.SealDirectory != "" && !slices.Contains(i.sealFaultNodes, node) {
		i.sealFaultNodes = append(i.sealFaultNodes, node)
	}
}

func (i *injector) confirmSealStores() {
	for _, node := range i.sealFaultNodes {
		ctx, cancel := context.WithTimeout(i.t.Context(), 5*time.Second)
		_ = i.Client.ConfirmNode(ctx, client.ConfirmRequest{Node: node.Name}) // The caller checks the outcome and retries.
		cancel()
	}
}

// damageRunningStores kills every key node after the repairs.
func (i *injector) damageRunningStores(damage func(*harness.Node)) {
	keyNodes := i.ListNodes(wire.RoleKey)
	for _, node := range keyNodes {
		node.DamageSealStore(func() { damage(node) })
	}
	harness.KillNodes(keyNodes)
}

func (i *injector) flipSealBits() {
	keyNodes := i.ListNodes(wire.RoleKey)
	harness.KillNodes(keyNodes)
	for _, node := range keyNodes {
		i.logEvent("  damaged on %s: %v", node.Name, harness.DamageFiles(i.t, node.SealDirectory, 1, i.forkRandom(), harness.FlipBit))
	}
}

func (i *injector) restartWithoutSealStores() {
	const unmountedSuffix = ".unmounted"
	keyNodes := i.rankNodes(wire.RoleKey)[:3]
	for _, node := range keyNodes {
		node.Stop()
		i.replaceDirectory(node.SealDirectory, node.SealDirectory+unmountedSuffix)
		node.Start()
		time.Sleep(3 * time.Second)
	}
	harness.KillNodes(i.ListNodes(wire.RoleKey))
	for _, node := range keyNodes {
		i.replaceDirectory(node.SealDirectory+unmountedSuffix, node.SealDirectory)
	}
}
