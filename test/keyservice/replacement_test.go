package keyservice

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/receipt"
	"github.com/harbornote/shredstore/test/harness"
)

func getFlagValue(node *harness.Node, flag string) string {
	return node.Command[slices.Index(node.Command, flag)+1]
}

func TestReceiptsVerifyAfterEveryMemberIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	erased := []string{"halina"}
	receipts := cluster.EraseUsers("halina")
	stopReading := readConstantly(t, cluster, "marek", "halina")
	originals := cluster.ListNodes(wire.RoleKey)
	for index, outgoing := range originals {
		if isDead := index%2 == 1; isDead {
			outgoing.Kill()
		}
		incoming := cluster.AddNode(wire.RoleKey)
		// The key node that was added before this one is running.
		joinAddress := getFlagValue(cluster.ListNodes(wire.RoleKey)[len(originals)+index-1], "--listen")
		incoming.Command = append(incoming.Command, "--replaces", outgoing.Name, "--join", joinAddress)
		cluster.StartNodes(incoming)
		if outgoing.IsRunning() {
			requireRetired(t, outgoing)
		}
		userID := "erased-by-" + incoming.Name
		createUsersWithNotes(t, cluster, userID)
		erased, receipts = append(erased, userID), append(receipts, cluster.EraseUsers(userID)...)
	}
	stopReading()

	replacements := cluster.ListNodes(wire.RoleKey)[len(originals):]
	for _, node := range replacements {
		node.Kill()
	}
	cluster.StartNodes(replacements[2:]...)
	gateway := cluster.GetNode("gateway-1")
	gateway.Command = append(gateway.Command, "--join", getFlagValue(replacements[4], "--listen"))
	requireUsers(t, cluster, "marek", erased...)
	if !slices.EqualFunc(cluster.WaitForReceipts(erased...), receipts, bytes.Equal) {
		t.Error("a receipt changed after it was issued")
	}
	last, err := receipt.Parse(cluster.EraseUsers("marek")[0])
	if err != nil || len(last.SignerChain) != len(originals) {
		t.Fatalf("last receipt = %+v with error %v, expected %d links", last, err, len(originals))
	}
}

func requireRetired(t *testing.T, node *harness.Node) {
	waitForLogText(t, node, "has replaced this one")
	node.Stop()
	store, err := seal.OpenFileReadOnly(node.SealDirectory)
	harness.RequireNoError(t, err)
	defer store.Close()
	if _, hasSigningKey := store.Identity(); hasSigningKey || len(store.ListKeys()) > 0 {
		t.Fatalf("retired node %s kept its signing key or a seal key", node.Name)
	}
}
