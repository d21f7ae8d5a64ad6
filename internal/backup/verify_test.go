package backup

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestScheduledVerificationsShareTheBudgetOfADay(t *testing.T) {
	const totalBytes, dailyBytes = 1 << 40, 1 << 38
	c := startTestCluster(t, wire.MaxClusterVersion)
	manifest := testutil.RequireValue(c.coordinator.LocateBackup(t.Context(), c.createBackups(1))).Manifest
	manifest.TotalBytes = totalBytes
	testutil.RequireNoError(t, c.coordinator.writeManifest(t.Context(), manifest))
	scheduled := newScheduledJob(adminapi.BackupVerify, manifest.ID).Request.RequestID
	for _, test := range []struct {
		requestID        string
		interval         time.Duration
		expectedFraction float64
	}{{scheduled, 24 * time.Hour, 1.0 / 4}, {scheduled, 3 * time.Hour, 1.0 / 32}, {scheduled, 48 * time.Hour, 1.0 / 2}, {"manual", time.Hour, 1.0 / 4}} {
		job := newJob(adminapi.BackupVerify)
		c.now = c.now.Add(time.Second)
		job.ID, job.Request.RequestID, job.Request.Rolling = c.now.Format(idLayout), test.requestID, true
		policy := adminapi.Policy{BackupBytesPerSecond: 1 << 30, BackupVerifyBytes: dailyBytes, BackupIntervalSeconds: int64(test.interval.Seconds())}
		outcome := c.coordinator.RunJob(t.Context(), job, policy, func(adminapi.BackupProgress) {})
		c.expectError(outcome, "")
		if fraction := float64(*outcome.VerifyCursor) / float64(countPrefixes(layers.MaxPrefixDigits)); fraction != test.expectedFraction {
			t.Errorf("request %q with interval %s verified %v of the users, expected %v", test.requestID, test.interval, fraction, test.expectedFraction)
		}
	}
}
