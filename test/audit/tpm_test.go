package audit_test

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/receipt"
	"github.com/harbornote/shredstore/test/harness"
)

func TestErasureWithTPMSealStores(t *testing.T) {
	t.Parallel()
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	var sources []string
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		device := sealtest.StartEmulator(t).SocketPath
		for _, flag := range []string{"--seal-store", "--seal-dir"} {
			index := slices.Index(node.Command, flag)
			node.Command = slices.Delete(node.Command, index, index+2)
		}
		node.Command = append(node.Command, "--seal-store", "tpm", "--tpm-device", device, "--round-interval", "1s")
		sources = append(sources, "--tpm", device)
	}
	nodes := cluster.ListNodes(wire.AllRoles)
	cluster.StartNodes(nodes...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	cluster.CreateUsers("halina", "marek")
	storeObjects(t, cluster.NewS3Client(0), "halina")
	storeObjects(t, cluster.NewS3Client(0), "marek")

	trust, err := receipt.ParseTrust([]byte(cluster.RunCLI("receipt", "trust")))
	harness.RequireNoError(t, err)
	issued := cluster.EraseUsers("halina")[0]
	result, err := receipt.NewVerifier(trust).VerifyJSON(issued)
	if err != nil || result.Signers[0].SealStore != receipt.StoreEmulatedTPM {
		t.Fatalf("result = %+v with error %v, expected signers with emulated TPMs", result, err)
	}
	trust.RequireTPM = true
	if _, err := receipt.NewVerifier(trust).VerifyJSON(issued); err == nil {
		t.Fatal("a trust file that requires TPMs accepts emulators")
	}
	harness.KillNodes(nodes)
	checkVerdicts(t, cluster, audit.VerdictErased, audit.VerdictRecovered, sources, []string{cluster.Directory})
}
