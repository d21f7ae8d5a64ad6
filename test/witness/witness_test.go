// Package witness_test publishes a cluster's log to a real litewitness.
package witness_test

import (
	"crypto/ed25519"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/mod/sumdb/note"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const witnessName = "auditor.example"

// startKeyAgent serves the witness's key, and returns its fingerprint and verifier key.
func startKeyAgent(t *testing.T, socketPath string) (fingerprint, verifierKey string) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	harness.RequireNoError(t, err)
	keyring := agent.NewKeyring()
	harness.RequireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: privateKey}))
	listener := testutil.RequireValue(net.Listen("unix", socketPath))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() { _ = agent.ServeAgent(keyring, connection) }() // It ends with the witness.
		}
	}()
	verifierKey = testutil.RequireValue(cosignature.VKeyToCosignatureV1(testutil.RequireValue(note.NewEd25519VerifierKey(witnessName, publicKey))))
	return ssh.FingerprintSHA256(testutil.RequireValue(ssh.NewPublicKey(publicKey))), verifierKey
}

// startWitness returns the arguments that publish to a witness of the log with logKey.
func startWitness(t *testing.T, logKey string) (arguments []string, verifierKey string, stop func()) {
	directory := t.TempDir()
	database, socketPath := filepath.Join(directory, "db"), filepath.Join(directory, "agent")
	origin, _, _ := strings.Cut(logKey, "+")
	for _, setup := range [][]string{{"add-log"}, {"add-key", "-key", logKey}} {
		if output, err := exec.Command("witnessctl", append(setup, "-db", database, "-origin", origin)...).CombinedOutput(); err != nil {
			t.Fatalf("witnessctl %s: %v\n%s", setup[0], err, output)
		}
	}
	fingerprint, verifierKey := startKeyAgent(t, socketPath)
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	listener.Close()
	server := exec.Command("litewitness", "-db", database, "-name", witnessName, "-key", fingerprint, "-ssh-agent", socketPath, "-listen", address)
	harness.RequireNoError(t, server.Start())
	stop = func() {
		_ = server.Process.Kill() // It may have been stopped.
		_ = server.Wait()
	}
	t.Cleanup(stop)
	harness.WaitUntil(t, "the witness listens", func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		return err
	})
	return []string{"witness", "publish", "--url", "http://" + address, "--key", verifierKey}, verifierKey, stop
}

func TestWitnessCosignsTheLogAndRefusesAFork(t *testing.T) {
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	publish, witnessKey, stopWitness := startWitness(t, strings.TrimSpace(cluster.RunCLI("witness", "log-key")))
	cluster.CreateUsers("halina", "marek", "olga", "zofia", "piotr")
	cluster.EraseUsers("halina")
	witnessed := cluster.RunCLI(publish...)

	// The log's and the witness's lines leave a receipt valid.
	var fields map[string]any
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("receipt", "get", "halina")), &fields))
	fields["checkpoint"] = witnessed
	directory := t.TempDir()
	receiptPath, checkpointPath, exportPath := filepath.Join(directory, "receipt"), filepath.Join(directory, "checkpoint"), filepath.Join(directory, "export")
	harness.RequireNoError(t, os.WriteFile(receiptPath, testutil.RequireValue(json.Marshal(fields)), 0o600))
	cluster.RunCLI("receipt", "verify", receiptPath)

	// An operator who copies every disk and seal store can later fork the log.
	nodes := cluster.ListNodes(wire.AllRoles)
	cluster.GetNode("gateway-1").Stop()
	harness.KillNodes(nodes)
	originals := []string{cluster.BackupRepository, cluster.SealDirectory}
	for _, node := range cluster.ListNodes(wire.RoleKey | wire.RoleStorage) {
		originals = append(originals, node.DataDirectory)
	}
	copies := make([]string, len(originals))
	for index, original := range originals {
		copies[index] = filepath.Join(t.TempDir(), "copy")
		harness.CopyDirectory(t, original, copies[index])
	}
	cluster.StartNodes(nodes...)
	cluster.EraseUsers("marek")
	cluster.RunCLI(append(publish, "--output", checkpointPath)...)
	cluster.RunCLI("receipt", "export", "marek", "--output", exportPath)
	reconcile := []string{"receipt", "reconcile", "marek", "--export", exportPath, "--witness", witnessKey, "--checkpoint"}
	cluster.RunCLI(append(reconcile, checkpointPath)...)
	if result := cluster.TryCLI(append(reconcile, filepath.Join(exportPath, "checkpoint.txt"))...); !strings.Contains(result.Stderr, "did not cosign") {
		t.Errorf("reconcile with an unwitnessed checkpoint: %+v", result)
	}

	cluster.GetNode("gateway-1").Stop()
	harness.KillNodes(nodes)
	for index, original := range originals {
		harness.RequireNoError(t, os.RemoveAll(original))
		harness.RequireNoError(t, os.Rename(copies[index], original))
	}
	cluster.StartOnCopiedRepository()
	cluster.StartNodes(cluster.ListNodes(wire.RoleStorage | wire.RoleGateway)...)
	// The forked log is first shorter than the witnessed one, then as long, then longer.
	for _, userID := range []string{"olga", "zofia", "piotr"} {
		if result := cluster.TryCLI(publish...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "rewritten or forked") {
			t.Errorf("publishing a forked log before the erasure of %s: %+v", userID, result)
		}
		if userID == "piotr" {
			stopWitness()
		}
		cluster.EraseUsers(userID)
	}
}
