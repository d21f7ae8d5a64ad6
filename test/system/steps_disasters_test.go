package system

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	unmountedSuffix = ".unmounted"
	// missingFilesDuration gives the controller time to act on volumes whose files are missing.
	missingFilesDuration = 6 * time.Second
)

var disasterSteps = []step{
	{name: "crash nodes", weight: 1.5, execute: crashNodes},
	{name: "leave a node down", weight: 1.5, conditions: []condition{hasRecords}, execute: func(r *run) {
		node := chooseOne(r, r.listActiveNodes(wire.RoleKey|wire.RoleStorage)...)
		r.logf("kill %s", node.Name)
		node.Kill()
	}},
	{name: "lose one disk", weight: 1, conditions: []condition{hasRecords, hasNoReturnedRecords}, execute: loseOneDisk},
	{name: "recover the key service", weight: 1.2, commands: []string{"key-service recover", "key-service recover --check"}, execute: func(r *run) {
		r.waitForArchive()
		r.runCLI(0, "key-service recover --check", listSealArguments(chooseOne(r, r.listActiveNodes(wire.RoleKey)...))...)
		r.recoverKeyService()
	}},
	{name: "recover the key service and adopt the replicas", weight: 0.8, commands: []string{"key-service recover --allow-gap", "partition adopt"},
		conditions: []condition{hasRecords}, execute: adoptReplicas},
	{name: "lose two replicas of the records", weight: 1, commands: []string{"partition recover"},
		conditions: []condition{hasRecords, hasNoReturnedRecords}, execute: loseRecordMajority},
	{name: "recover from a survivor whose log has diverged", weight: 1, commands: []string{"partition recover", "partition returned recover"},
		conditions: append([]condition{func(r *run) bool { return !r.hasUnmountedRecords && !r.hasReturnedRecords && !r.hasUnreadableBlobs() }}, canWrite...),
		execute:    recoverFromDivergedSurvivor},
	{name: "lose all records", weight: 2.5, conditions: canUseBackup, execute: func(r *run) { r.loseDisks(true, false) }},
	{name: "lose all blobs", weight: 1.5, conditions: []condition{hasRecords}, execute: func(r *run) { r.loseDisks(false, true) }},
	{name: "lose all records and blobs", weight: 2.5, conditions: canUseBackup, execute: func(r *run) { r.loseDisks(true, true) }},
	{name: "start without the volumes' files", weight: 0.8, conditions: []condition{hasRecords, hasNoUnmountedBlobs}, execute: hideVolumeFiles},
	{name: "unmount the blob disks", weight: 1, conditions: []condition{hasRecords, hasNoUnmountedBlobs}, execute: unmountBlobDisks},
	{name: "return the blob disks", weight: 8, isInEverySeed: true, execute: returnBlobDisks,
		conditions: []condition{func(r *run) bool { return r.hasUnmountedBlobs }}},
	{name: "unmount the data directories", weight: 2.5, commands: []string{"partition returned list"},
		conditions: []condition{hasRecords, hasBackup, hasNoReturnedRecords}, execute: unmountDataDirectories},
	{name: "return the data directories", weight: 15, isInEverySeed: true, commands: []string{"partition returned list"},
		conditions: []condition{hasRecords, func(r *run) bool { return r.hasUnmountedRecords }}, execute: returnDataDirectories},
	{name: "recover returned replicas", weight: 20, isInEverySeed: true, commands: []string{"partition returned recover", "partition returned export"},
		conditions: []condition{hasReturnedRecords, (*run).isRecoveryPredictable}, execute: recoverReturnedReplicas},
	{name: "recover a returned lifecycle rule", weight: 0.8, execute: recoverReturnedRule, conditions: append([]condition{
		hasUser(isServedWithoutVersioning), func(r *run) bool { return !r.hasUnmountedRecords && !r.hasReturnedRecords && !r.hasUnreadableBlobs() },
	}, canWrite...)},
	{name: "discard returned replicas", weight: 8, isInEverySeed: true, commands: []string{"partition returned discard"},
		conditions: []condition{hasReturnedRecords}, execute: discardReturnedReplicas},
	{name: "compare damage", weight: 3, isInEverySeed: true, commands: []string{"damage list"}, conditions: []condition{hasRecords}, execute: compareDamage},
	{name: "delete a damaged object", weight: 5, commands: []string{"damage delete"},
		conditions: []condition{hasRecords, hasUser(hasDamagedObject)}, execute: deleteDamagedObject},
}

func hasReturnedRecords(r *run) bool   { return r.hasReturnedRecords }
func hasNoReturnedRecords(r *run) bool { return !r.hasReturnedRecords }
func hasNoUnmountedBlobs(r *run) bool  { return !r.hasUnmountedBlobs }

func hasDamagedObject(u *user) bool {
	return slices.ContainsFunc(u.listVersions(), func(v *version) bool { return v.blob != blobIntact })
}

// restartNodes kills nodes, calls changeFiles for each, and starts them.
func (r *run) restartNodes(nodes []*harness.Node, changeFiles func(*harness.Node)) {
	harness.KillNodes(nodes)
	for _, node := range nodes {
		r.logf("restart %s", node.Name)
		changeFiles(node)
	}
	r.waitUntilRepaired()
}

func (r *run) removeDirectories(directories ...string) {
	for _, directory := range directories {
		harness.RequireNoError(r.t, os.RemoveAll(directory))
	}
}

func (r *run) replacePath(source, destination string) {
	r.removeDirectories(destination)
	harness.RequireNoError(r.t, os.Rename(source, destination))
}

func crashNodes(r *run) {
	nodes := r.listActiveNodes(chooseOne(r, wire.RoleKey, wire.RoleStorage, wire.AllRoles))
	r.restartNodes(chooseOne(r, nodes, []*harness.Node{chooseOne(r, nodes...)}), func(*harness.Node) {})
}

func loseOneDisk(r *run) {
	if r.random.IntN(3) == 0 {
		r.restartNodes([]*harness.Node{chooseOne(r, r.blobNodes...)}, func(node *harness.Node) { r.removeDirectories(node.BlobDirectories...) })
		return
	}
	node := chooseOne(r, append(r.listActiveNodes(wire.RoleKey), r.recordNodes...)...)
	r.logf("data directory")
	r.restartNodes([]*harness.Node{node}, func(node *harness.Node) { r.removeDirectories(node.DataDirectory) })
}

func listSealArguments(node *harness.Node) []string {
	return []string{"--token-file", node.GetFlag("--token-file"), "--seal-store", "file", "--seal-dir", node.SealDirectory}
}

// waitForArchive schedules an erasure, which is acknowledged only once the key archive has it and every earlier change.
func (r *run) waitForArchive() { r.eraseUser(r.addUser(false), 1000*day, erasureRequest{}) }

func (r *run) recoverKeyService() {
	r.rebuildController()
	r.restartNodes(r.listActiveNodes(wire.RoleKey), func(node *harness.Node) { r.recoverKeyNode(node, "key-service recover") })
}

func (r *run) recoverKeyNode(node *harness.Node, command string) {
	r.beginHistory()
	r.removeDirectories(node.DataDirectory)
	r.requireExitCode(command, r.tryCLI(command+" --data-dir "+node.DataDirectory, listSealArguments(node)...), 0)
}

// adoptReplicas recovers from a complete archive with --allow-gap, after which no stored replica starts by itself.
func adoptReplicas(r *run) {
	r.waitForArchive()
	r.rebuildController()
	nodes := r.listActiveNodes(wire.RoleKey | wire.RoleStorage)
	harness.KillNodes(nodes)
	for _, node := range r.listActiveNodes(wire.RoleKey) {
		r.recoverKeyNode(node, "key-service recover --allow-gap")
	}
	r.cluster.StartNodes(nodes...)
	harness.WaitUntil(r.t, "the replicas of every node wait for the adoption", func() error {
		result := r.tryCLI("partition adopt --dry-run")
		if strings.Count(result.Stdout, "Would start ")-strings.Count(result.Stdout, "Would start 0 ") < len(r.recordNodes) {
			time.Sleep(pollInterval)
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	r.runCLI(0, "partition adopt --yes")
	r.waitUntilRepaired()
}

func loseRecordMajority(r *run) {
	survivorIndex := r.random.IntN(len(r.recordNodes))
	nodes := slices.Delete(slices.Clone(r.recordNodes), survivorIndex, survivorIndex+1)
	// A replica that has restarted counts as repaired only once it has caught up.
	r.restartNodes(r.recordNodes[survivorIndex:survivorIndex+1], func(*harness.Node) {})
	harness.KillNodes(nodes)
	r.removeDirectories(nodes[0].DataDirectory, nodes[1].DataDirectory)
	r.recoverPartitions(nodes)
}

func (r *run) recoverPartitions(stoppedNodes []*harness.Node) {
	r.cluster.StartNodes(stoppedNodes...)
	r.waitForStatus("every partition is unavailable", checkPartitionsLost)
	r.runCLI(0, "partition recover --yes")
	r.waitUntilRepaired()
	r.incarnation = incarnation{number: r.incarnation.number + 1}
}

// recoverFromDivergedSurvivor continues from a leader with uncommitted entries, at whose
// indexes the other two replicas have acknowledged writes. Those then return.
func recoverFromDivergedSurvivor(r *run) {
	partitions := parseJSON[client.PartitionsResponse](r, r.runCLI(0, "partition list --json")).Partitions
	survivor := r.cluster.GetNode(chooseOne(r, partitions...).PreferredLeader)
	nodes := slices.DeleteFunc(slices.Clone(r.recordNodes), func(node *harness.Node) bool { return node == survivor })
	harness.KillNodes(nodes)
	_ = runConcurrently(r.listUsers((*user).isServed), func(u *user) error { // None of the requests can succeed.
		return runConcurrently(r.gateways, func(gateway harness.S3Client) error {
			return r.retryRequest(probeTimeout, func(ctx context.Context) error {
				return getError(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: new("absent"), VersionId: new(nullVersionID)}))
			})
		})
	})
	survivor.Kill()
	r.cluster.StartNodes(nodes...)
	putObjects(r)

	harness.KillNodes(nodes)
	harness.ApplyToNodes(nodes, func(node *harness.Node) { r.replacePath(node.DataDirectory, node.DataDirectory+unmountedSuffix) })
	r.recoverPartitions(r.recordNodes)
	r.remountDataDirectories(nodes)
	r.runCLI(0, "partition returned recover --yes")
	r.runCLI(0, "partition returned discard --missing --yes")
}

func (r *run) loseDisks(losesRecords, losesBlobs bool) {
	if losesRecords {
		r.loseRecords(false)
	}
	if losesBlobs {
		r.changeBlobStates(blobIntact, blobLost)
	}
	r.restartNodes(r.listActiveNodes(wire.RoleStorage), func(node *harness.Node) {
		if losesRecords {
			r.removeDirectories(node.DataDirectory)
		}
		if losesBlobs {
			r.removeDirectories(node.BlobDirectories...)
		}
	})
}

// hideVolumeFiles starts the nodes during an unfinished copy of their disks, and then finishes the copy.
func hideVolumeFiles(r *run) {
	hiddenPaths := map[string]string{}
	r.changeBlobStates(blobIntact, blobMissing)
	r.restartNodes(r.blobNodes, func(node *harness.Node) {
		for _, directory := range node.BlobDirectories {
			paths, err := filepath.Glob(filepath.Join(directory, "[0-9]*.*"))
			harness.RequireNoError(r.t, err)
			for _, path := range paths {
				hiddenPaths[path] = filepath.Join(r.directory, fmt.Sprint("hidden-", len(hiddenPaths)))
				r.replacePath(path, hiddenPaths[path])
			}
		}
	})
	time.Sleep(missingFilesDuration)
	if r.random.IntN(2) == 0 {
		r.logf("the files return while the nodes are stopped")
		harness.KillNodes(r.blobNodes)
	}
	for path, hiddenPath := range hiddenPaths {
		r.replacePath(hiddenPath, path)
	}
	r.changeBlobStates(blobMissing, blobIntact)
	r.waitUntilRepaired()
}

func unmountBlobDisks(r *run) {
	r.hasUnmountedBlobs = true
	r.changeBlobStates(blobIntact, blobMissing)
	r.restartNodes(r.blobNodes, func(node *harness.Node) {
		for _, directory := range node.BlobDirectories {
			r.replacePath(directory, directory+unmountedSuffix)
		}
	})
}

// returnBlobDisks mounts the old disks beside those that replaced them.
func returnBlobDisks(r *run) {
	r.hasUnmountedBlobs = false
	r.changeBlobStates(blobMissing, blobIntact)
	r.restartNodes(r.blobNodes, func(node *harness.Node) {
		for _, directory := range node.BlobDirectories {
			mountPoint := r.generateName(directory)
			r.replacePath(directory+unmountedSuffix, mountPoint)
			node.BlobDirectories, node.Command = append(node.BlobDirectories, mountPoint), append(node.Command, "--blob-dir", mountPoint)
		}
	})
}

func unmountDataDirectories(r *run) {
	r.waitForReturnedReplicas(0)
	r.loseRecords(true)
	r.restartNodes(r.recordNodes, func(node *harness.Node) { r.replacePath(node.DataDirectory, node.DataDirectory+unmountedSuffix) })
}

// remountDataDirectories remounts one node at a time, so the partitions keep their majority.
func (r *run) remountDataDirectories(nodes []*harness.Node) {
	for index := range nodes {
		r.restartNodes(nodes[index:index+1], func(node *harness.Node) { r.replacePath(node.DataDirectory+unmountedSuffix, node.DataDirectory) })
		r.waitForReturnedReplicas(index + 1)
	}
}

func returnDataDirectories(r *run) {
	r.remountDataDirectories(r.recordNodes)
	r.hasUnmountedRecords, r.hasReturnedRecords, r.areReturnedRecordsRecovered = false, true, false
}

// recoverReturnedReplicas also exports, which must save nothing after a complete merge.
func recoverReturnedReplicas(r *run) {
	result := r.tryCLI("partition returned recover --yes")
	r.requireOutcome("partition returned recover", result, r.recoverReturnedRecords())
	r.areReturnedRecordsRecovered = true
	exported := parseJSON[struct {
		RecordCount int `json:"record_count"`
	}](r, r.runCLI(0, "partition returned export --json --output", filepath.Join(r.t.TempDir(), "export")))
	if result.ExitCode == 0 && exported.RecordCount > 0 {
		r.t.Fatalf("the export has %d records after a complete merge, expected none", exported.RecordCount)
	}
}

func isServedWithoutVersioning(u *user) bool { return u.isServed() && u.versioning == "" }

// recoverReturnedRule lets a rule that only the returned replicas have meet an object that was written after the restore.
func recoverReturnedRule(r *run) {
	u := r.chooseUser(isServedWithoutVersioning)
	r.createBackup("backup create", r.isBlobUnlocated)
	u.rule = rule{id: r.generateName("rule"), hasPastDate: true}
	r.putLifecycleRules(u, []jsonObject{{"ID": u.rule.id, "Status": "Enabled", "Filter": jsonObject{"Prefix": ""}, "Expiration": jsonObject{"Date": pastDate}}})
	r.compareWithModel()
	unmountDataDirectories(r)
	r.restoreRecords(nil)
	r.putObject(u)
	r.compareWithModel()
	returnDataDirectories(r)
	if r.isRecoveryPredictable() {
		recoverReturnedReplicas(r)
	}
}

func discardReturnedReplicas(r *run) {
	const command = "partition returned discard --missing --yes"
	result := r.tryCLI(command)
	if r.requireOutcome(command, result, r.getDiscardOutcome()); result.ExitCode != 0 {
		r.waitForReturnedReplicas(len(r.recordNodes))
		r.runCLI(0, command+" --force")
	}
	r.hasReturnedRecords = false
	r.waitForReturnedReplicas(0)
}

func (r *run) waitForReturnedReplicas(nodeCount int) {
	harness.WaitUntil(r.t, fmt.Sprint(nodeCount, " nodes have returned replicas"), func() error {
		output := r.requireExitCode("partition returned list", r.tryCLI("partition returned list --json"), 0)
		nodes := map[string]bool{}
		for _, replica := range parseJSON[struct{ Replicas []struct{ Node string } }](r, output).Replicas {
			nodes[replica.Node] = true
		}
		if len(nodes) != nodeCount {
			return fmt.Errorf("returned replicas = %s", output)
		}
		return nil
	})
}

func compareDamage(r *run) {
	type entry struct {
		userID, key string
		isHeld      bool
	}
	missing, allowed := map[entry]bool{}, map[entry]bool{}
	for _, u := range r.users {
		for _, v := range u.listUnreadableBlobs() {
			damaged := entry{u.id, v.key, !slices.Contains(u.listVersions(), v)}
			// A hold also keeps the record that a version had before it became noncurrent.
			missing[damaged], allowed[damaged], allowed[entry{u.id, v.key, true}] = true, true, true
		}
		for _, v := range u.unreclaimed {
			allowed[entry{u.id, v.key, true}] = allowed[entry{u.id, v.key, true}] || isUnreadable(v)
		}
	}
	result := r.tryCLI("damage list --json")
	report := parseJSON[client.DamageReport](r, result.Stdout)
	for _, object := range report.Damaged {
		listed := entry{object.User, object.Key, object.IsHeld}
		// A hold keeps the parts of a multipart upload too, which have no name.
		isPart := object.Key == "" && object.IsHeld && slices.ContainsFunc(objectKeys, func(key string) bool { return allowed[entry{object.User, key, true}] })
		if !allowed[listed] && !isPart {
			r.t.Fatalf("damage list has %+v, which the model has not lost", object)
		}
		delete(missing, listed)
	}
	if len(missing) > 0 {
		r.t.Fatalf("damage list lacks %+v: %+v", missing, report)
	}
	r.requireExitCode("damage list", result, getExitCode(len(report.Damaged) > 0))
}

func deleteDamagedObject(r *run) {
	compareDamage(r)
	u := r.chooseUser(hasDamagedObject)
	key := u.listUnreadableBlobs()[0].key
	damaged := parseJSON[client.DamageReport](r, r.runCLI(1, "damage list --json", u.id)).Damaged
	index := slices.IndexFunc(damaged, func(object client.DamagedObject) bool { return object.Key == key && !object.IsHeld })
	if index < 0 {
		r.t.Fatalf("damage of %s = %+v, expected %s", u.id, damaged, key)
	}
	r.logf("%s", key)
	r.runCLI(0, "damage delete --yes", u.id, damaged[index].ObjectID)
	u.removeVersions(key, u.isHeld, func(v version) bool { return v.blob != blobIntact })
	u.rewrittenKeys[key] = true
	r.eventCounts["damage_deleted"]++
}
