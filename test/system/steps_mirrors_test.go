package system

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	outdatedRecoveryMessage = "the last recovery read an outdated archive"
	archiveLagMessage       = "a copy of the key archive lags"
)

var mirrorSteps = []step{
	{name: "recover from an outdated repository, and then from the mirrors", weight: 0.5, conditions: []condition{hasRecords},
		commands: []string{"key-service recover", "key-service confirm-archive"}, execute: recoverFromOutdatedRepository},
	{name: "recover the key service while the storage nodes are stopped", weight: 0.5, conditions: []condition{hasRecords},
		commands: []string{"key-service recover"}, execute: func(r *run) {
			r.waitForMirrors()
			harness.KillNodes(r.listActiveNodes(wire.RoleStorage))
			r.recoverKeyService()
		}},
}

// waitForMirrors returns once the repository and the mirrors have every change, and the repository alone suffices for a recovery.
func (r *run) waitForMirrors() {
	r.waitForArchive()
	r.waitForStatus("the key archive has three current mirrors", func(status clusterStatus) error {
		if archive := status.KeyService.Archive; archive.CountCurrentMirrors() < 3 || archive.NeedsMirrors || !archive.Recoverable {
			return fmt.Errorf("key archive = %+v", archive)
		}
		return nil
	})
}

// copyKeyArchive returns a function that replaces the key archive with its present files.
func (s *s3Server) copyKeyArchive() (rollBack func()) {
	isArchiveFile := func(path string, _ s3File) bool { return strings.Contains(path, "/keys/") }
	s.mu.Lock()
	defer s.mu.Unlock()
	copied := maps.Clone(s.files)
	maps.DeleteFunc(copied, func(path string, file s3File) bool { return !isArchiveFile(path, file) })
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.DeleteFunc(s.files, isArchiveFile)
		maps.Copy(s.files, copied)
	}
}

func (r *run) countKeyLogLines(message string) (lineCount int) {
	for _, node := range r.listActiveNodes(wire.RoleKey) {
		logged, err := os.ReadFile(node.LogFile)
		harness.RequireNoError(r.t, err)
		lineCount += bytes.Count(logged, []byte(message))
	}
	return lineCount
}

// recoverFromOutdatedRepository leaves a user and a revocation only in the mirrors, which the first recovery cannot read.
func recoverFromOutdatedRepository(r *run) {
	// The leader logs a lag before it proposes the generation, so a copy with key has the generations of all counted lines.
	earlierLagCount := r.countKeyLogLines(archiveLagMessage)
	key := r.createAccessKey("read")
	r.waitForMirrors()
	rollBack := r.server.copyKeyArchive()
	createUser(r)
	r.runCLI(0, "access-key revoke", key.id)
	r.accessKeys[key] = false
	r.eventCounts["access_key_revoked"]++
	r.waitForMirrors()

	keyNodes, allNodes := r.listActiveNodes(wire.RoleKey), r.listActiveNodes(wire.RoleKey|wire.RoleStorage)
	harness.KillNodes(allNodes)
	rollBack()
	if slices.ContainsFunc(keyNodes, r.hasLaterMirrorGeneration) {
		if r.countKeyLogLines(archiveLagMessage) == earlierLagCount {
			r.t.Fatalf("the seal stores refuse the outdated repository, but no key node has logged %q since it was copied", archiveLagMessage)
		}
		r.logf("the seal stores refuse the outdated repository")
		r.recoverFromMirrorDirectories(keyNodes)
	} else {
		r.startOutdatedRecovery(keyNodes, allNodes)
		r.recoverKeyService()
	}
	r.runCLI(0, "key-service confirm-archive --yes --token-file", keyNodes[0].GetFlag("--token-file"))
	compareCredentials(r)
}

// hasLaterMirrorGeneration reports whether the seal store of node refuses every readable copy of the key archive.
// It does so for an earlier copy once a change was acknowledged ahead of the mirrors, as on a loaded machine.
func (r *run) hasLaterMirrorGeneration(node *harness.Node) bool {
	return strings.Contains(r.tryCLI("key-service recover --check", listSealArguments(node)...).Stderr, "no copy that was read has mirror generation")
}

// recoverFromMirrorDirectories is recoverKeyService for stopped storage nodes whose mirrors are needed.
func (r *run) recoverFromMirrorDirectories(keyNodes []*harness.Node) {
	command := "key-service recover"
	for _, node := range r.listActiveNodes(wire.RoleStorage) {
		directory := filepath.Join(node.DataDirectory, mirrorapi.DirectoryName)
		if _, err := os.Stat(directory); err == nil {
			command += " --mirror " + directory
		}
	}
	r.rebuildController()
	r.restartNodes(keyNodes, func(node *harness.Node) { r.recoverKeyNode(node, command) })
}

// startOutdatedRecovery recovers keyNodes, starts allNodes, and returns once the key service has found the newer mirrors.
func (r *run) startOutdatedRecovery(keyNodes, allNodes []*harness.Node) {
	for _, node := range keyNodes {
		r.recoverKeyNode(node, "key-service recover")
	}
	earlierLineCount := r.countKeyLogLines(outdatedRecoveryMessage)
	harness.ApplyToNodes(allNodes, (*harness.Node).Start)
	harness.WaitUntil(r.t, "the key service reports the outdated recovery", func() error {
		if lineCount := r.countKeyLogLines(outdatedRecoveryMessage); lineCount == earlierLineCount {
			return fmt.Errorf("the logs have %d such lines, expected more", lineCount)
		}
		return nil
	})
}
