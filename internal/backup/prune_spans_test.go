package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestPruneByAgeKeepsTheSourcesOfALostSpan(t *testing.T) {
	c := startTestCluster(t, wire.MinClusterVersion)
	note := &export.Item{Kind: export.KindRecord, Record: storageapi.Record{Key: make([]byte, storageapi.ObjectIDBytes), Revision: 1, Value: []byte("note")}}
	createUnrelatedBackup := func() string {
		c.incarnation.Add(1)
		return c.createBackups(1)
	}
	c.item.Store(note)
	c.isItemIntact.Store(true)
	createUnrelatedBackup()
	intactID, damagedID := createUnrelatedBackup(), createUnrelatedBackup()
	for _, name := range c.listFileNames("records/", damagedID) {
		if strings.HasSuffix(name, ".records") {
			testutil.RequireNoError(t, c.coordinator.Files.Delete(t.Context(), name))
		}
	}
	c.item.Store(nil)
	c.lostSpans.Store(&storageapi.SpanSet{storageapi.NewPrefixSpan(note.User, nil)})
	createUnrelatedBackup()
	for range 2 {
		c.createBackups(4)
		c.expectError(c.runJob(time.Hour, newJob(adminapi.BackupPrune)), "")
		if backups := c.listBackups(5); backups[0].ID != intactID || backups[1].ID != damagedID {
			t.Fatalf("backups = %+v, expected %s, %s and three within the retention", backups, intactID, damagedID)
		}
	}
	c.lostSpans.Store(nil)
	createUnrelatedBackup()
	c.expectError(c.runJob(time.Hour, newJob(adminapi.BackupPrune)), "")
	c.listBackups(3)
}
