package backup

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (c *testCluster) writeManifestFiles(id string, content any) {
	encoded, err := repository.EncodeDocument(content)
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, layers.WriteDuplicated(c.t.Context(), c.coordinator.Files, formatManifestName(id), encoded))
}

func TestAlteredAndPlantedManifestsAreRefused(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	id := c.createBackups(2)
	encoded, err := c.coordinator.Files.Get(t.Context(), formatManifestName(id))
	testutil.RequireNoError(t, err)
	var original taggedManifest
	testutil.RequireNoError(t, repository.DecodeDocument(id, encoded, &original))
	var untagged Manifest
	testutil.RequireNoError(t, json.Unmarshal(original.Manifest, &untagged))
	altered := taggedManifest{Manifest: bytes.Replace(original.Manifest, []byte("records/"), []byte("planted/"), 1), Tag: original.Tag}
	oldID := c.now.Add(-100 * time.Hour).Format(idLayout)
	for _, planted := range []struct {
		id, expectedError string
		content           any
	}{
		{id, "was altered", altered},
		{id, "is not a manifest", untagged},
		{id, "is not authenticated", Manifest{ID: id, Layers: []string{"layer"}}},
		{oldID, "is not the manifest of backup", original},
		{oldID, "is not authenticated", Manifest{ID: oldID, Layers: []string{"layer"}}},
	} {
		c.writeManifestFiles(planted.id, planted.content)
		if _, err := c.coordinator.LocateBackup(t.Context(), planted.id); err == nil || !strings.Contains(err.Error(), planted.expectedError) {
			t.Errorf("manifest %+v: error = %v, expected %q", planted.content, err, planted.expectedError)
		}
	}
}

func TestPruneAfterClockJumpKeepsOneRetentionPeriod(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	c.createBackups(5)
	c.expectError(c.runJob(365*24*time.Hour, newJob(adminapi.BackupPrune)), "")
	c.listBackups(3)
}

func TestPruneNeedsPositiveEvidence(t *testing.T) {
	for expectedError, disturb := range map[string]func(c *testCluster, prune *Job){
		"own repository": func(c *testCluster, _ *Job) {
			id := c.now.Add(-1000 * time.Hour).Format(idLayout)
			c.writeManifestFiles(id, Manifest{ID: id, ClusterID: wire.ClusterID{1}, Layers: []string{"layer"}})
		},
		"files of a kept backup are unknown": func(c *testCluster, _ *Job) { c.writeManifestFiles(c.now.Format(idLayout), "damaged") },
		"lacks the newest backup":            func(c *testCluster, prune *Job) { prune.LastBackupID = c.now.Add(time.Second).Format(idLayout) },
		"may depend on damaged files": func(_ *testCluster, prune *Job) {
			prune.Request.KeepLast, prune.Damage = 1, layers.DamageList{{File: "file"}}
		},
	} {
		c, prune := startTestCluster(t, wire.MinClusterVersion), newJob(adminapi.BackupPrune)
		oldestID := c.createBackups(1)
		c.createBackups(4)
		disturb(c, &prune)
		c.expectError(c.runJob(time.Hour, prune), expectedError)
		_, err := c.coordinator.LocateBackup(t.Context(), oldestID)
		testutil.RequireNoError(t, err)
	}
}
