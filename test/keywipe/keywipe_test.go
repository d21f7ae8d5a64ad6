// Package keywipe_test searches the memory of its own node processes for keys.
package keywipe_test

import (
	"bytes"
	"crypto/sha3"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/receipt"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const userKeyName, rootName, sealKeyName = "user key", "root", "seal key"

// addSealKeys reads a file store as package seal specifies it. It also
// adds the ML-KEM and X25519 private keys that each seed expands to.
func (s secrets) addSealKeys(t *testing.T, node *harness.Node) {
	const seedOffset, expandedBytes = 50, 96
	data, err := os.ReadFile(filepath.Join(node.SealDirectory, seal.FileName))
	harness.RequireNoError(t, err)
	for slot := range slices.Chunk(data[seal.FileBytes/2:], seal.FileBytes/seal.SlotCount) {
		if isOccupied := slot[1] == 1; isOccupied {
			seed := slot[seedOffset:][:keymem.KeySize]
			s[sealKeyName] = slices.AppendSeq(s[sealKeyName], slices.Chunk(slices.Concat(seed, sha3.SumSHAKE256(seed, expandedBytes)), patternBytes))
		}
	}
}

// readSecrets returns the secrets that the erasure of userID must retire.
func readSecrets(t *testing.T, keyNodes []*harness.Node, userID string) secrets {
	found := secrets{}
	var sources audit.Sources
	for _, node := range keyNodes {
		sources.Paths = append(sources.Paths, node.DataDirectory, node.SealDirectory)
		found.addSealKeys(t, node)
	}
	recovery, err := audit.RecoverKeys(t.Context(), sources)
	harness.RequireNoError(t, err)
	defer recovery.Destroy()
	found.addKeys(rootName, recovery.Roots)
	found.addKeys(userKeyName, recovery.FindUser(userID).Keys)
	return found
}

// useKey makes one request of each kind that handles the user's key.
func useKey(t *testing.T, client harness.S3Client, userID string) error {
	ctx := t.Context()
	for name, size := range map[string]int{"note": 1024, "photo": 2 << 20} {
		if err := client.Put(ctx, userID, name, bytes.Repeat([]byte{1}, size)); err != nil {
			return err
		}
		if _, err := client.Get(ctx, userID, name); err != nil {
			return err
		}
	}
	if _, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("live"), Key: new("copy"), CopySource: new(userID + "/photo")}); err != nil {
		return err
	}
	if _, err := client.ListBuckets(ctx, nil); err != nil {
		return err
	}
	_, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &userID})
	return err
}

func TestReceiptLeavesNoRetiredKeyInMemory(t *testing.T) {
	cluster := harness.Start(t, harness.Options{ExtraArguments: smallCacheArguments})
	cluster.CreateUsers("live")
	roundCount := 2
	if harness.IsLongRun() {
		roundCount = 20
	}
	for round := range roundCount {
		userID := fmt.Sprintf("user-%d", round)
		cluster.CreateUsers(userID)
		for index := range cluster.ListNodes(wire.RoleGateway) {
			harness.WaitUntil(t, "the user is served", func() error { return useKey(t, cluster.NewS3Client(index), userID) })
		}
		retired, leader := waitUntilSecretsFound(t, cluster, userID)
		// After an election, the root also passes through share collection.
		if round%2 == 1 {
			leader.Pause()
			cluster.CreateUsers(userID + "-election")
			leader.Resume()
		}
		checkSecretsWiped(t, cluster, retired, eraseUnderLoad(t, cluster, userID))
	}
}

// waitUntilSecretsFound shows that the scan finds keys that are in use. It returns
// them, and the node that holds the root.
func waitUntilSecretsFound(t *testing.T, cluster *harness.Cluster, userID string) (current secrets, leader *harness.Node) {
	keyNodes := cluster.ListNodes(wire.RoleKey)
	// A slow member may still be rotating for the previous erasure.
	harness.WaitUntil(t, "the scan finds the root and each seal key", func() error {
		current, leader = readSecrets(t, keyNodes, userID), nil
		for _, node := range keyNodes {
			found := current.scanMemory(t, node)
			if !slices.Contains(found, sealKeyName) {
				return fmt.Errorf("%s holds only %v", node.Name, found)
			}
			if slices.Contains(found, rootName) {
				leader = node
			}
		}
		if leader == nil {
			return fmt.Errorf("none of %d key nodes holds the root", len(keyNodes))
		}
		return nil
	})
	for _, node := range cluster.ListNodes(wire.RoleGateway) {
		if found := current.scanMemory(t, node); !slices.Equal(found, []string{userKeyName}) {
			t.Fatalf("before the erasure %s holds %v, expected only the user key", node.Name, found)
		}
	}
	return current, leader
}

func eraseUnderLoad(t *testing.T, cluster *harness.Cluster, userID string) *receipt.Receipt {
	var clients sync.WaitGroup
	for index := range cluster.ListNodes(wire.RoleGateway) {
		client := cluster.NewS3Client(index)
		clients.Go(func() {
			for err := error(nil); err == nil; {
				err = useKey(t, client, userID)
			}
		})
	}
	issued, err := receipt.Parse(cluster.EraseUsers(userID)[0])
	harness.RequireNoError(t, err)
	clients.Wait()
	return issued
}

func checkSecretsWiped(t *testing.T, cluster *harness.Cluster, retired secrets, issued *receipt.Receipt) {
	checkNode := func(node *harness.Node) error {
		if found := retired.scanMemory(t, node); len(found) > 0 {
			return fmt.Errorf("after the receipt of %s, %s holds %q", issued.User, node.Name, found)
		}
		return nil
	}
	confirmed := cluster.ListNodes(wire.RoleGateway)
	for _, cosignature := range issued.Checkpoint.Cosignatures {
		confirmed = append(confirmed, cluster.GetNode(cosignature.Name))
	}
	for _, node := range confirmed {
		harness.RequireNoError(t, checkNode(node))
	}
	// A receipt makes no statement about a member that did not cosign it.
	for _, node := range cluster.ListNodes(wire.RoleKey) {
		if !slices.Contains(confirmed, node) {
			harness.WaitUntil(t, node.Name+" has rotated", func() error { return checkNode(node) })
		}
	}
}
