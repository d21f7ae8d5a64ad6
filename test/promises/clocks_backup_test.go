package main

import (
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreOnStorageClocksAheadKeepsALiveObject(t *testing.T) {
	t.Parallel()
	c := startSkewedCluster(t)
	c.RunCLI("backup", "create")
	status, err := c.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	objects := c.NewS3Client(0)
	harness.RequireNoError(t, objects.Put(t.Context(), userWithRules, storedObjectName, []byte("newer")))
	c.setClockOffset(10*24*time.Hour, c.ListNodes(wire.RoleStorage))
	c.RunCLI("backup", "restore", status.Backup.LastID, "--all", "--yes")
	c.setClockOffset(0, c.ListNodes(wire.RoleStorage))
	if content, err := objects.Get(t.Context(), userWithRules, storedObjectName); err != nil || string(content) != "newer" {
		t.Errorf("content = %.20q, error = %v, expected the write after the backup", content, err)
	}
}

func TestOneKeyNodeClockDatesNoBackup(t *testing.T) {
	t.Parallel()
	c := startSkewedCluster(t)
	c.RunCLI("backup", "create")
	status, err := c.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	leader := []*harness.Node{c.GetNode(status.ControllerLeader)}
	// Short steps often escape the leader's check of its clock, so it keeps leading.
	for range 10 {
		c.setClockOffset(20*24*time.Hour, leader)
		time.Sleep(300 * time.Millisecond)
		c.setClockOffset(0, leader)
		time.Sleep(200 * time.Millisecond)
	}
	c.RunCLI("backup", "create")
	status, err = c.Client.GetStatus(t.Context())
	harness.RequireNoError(t, err)
	if startedAt := status.Backup.LastStartedAt; startedAt.After(time.Now()) {
		t.Errorf("the backup is dated %s, which is in the future", startedAt)
	}
	c.requireStatus(operationDelete, userWithRules, storedObjectName, http.StatusNoContent)
	c.RunCLI("backup", "restore", status.Backup.LastID, "--user", userWithRules, "--yes")
	c.requireReadStatus(userWithRules, http.StatusOK)
}
