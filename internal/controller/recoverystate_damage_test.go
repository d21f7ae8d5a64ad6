package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestJobEndsOnlyOnceTheKeyArchiveHasItsDamage(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForVersion4()
		damage := layers.DamageList{{File: "blobs/damaged"}}
		c.waitUntilLeaderSatisfies("a job has ended with damage", func(l *leader) bool {
			job, running := backup.Job{}, &runningJob{}
			now := time.Now()
			job.ID = now.UTC().Format("20060102T150405.000Z")
			l.runningJobs.Store(job.ID, running)
			submission := backup.Submission{Request: adminapi.BackupRequest{RequestID: job.ID, Operation: adminapi.BackupVerify}}
			if _, err := l.propose(c.ctx, command{Time: now, SubmitJob: &submission}); err != nil {
				return false
			}
			l.commitOutcome(c.ctx, job, running, backup.Outcome{JobID: job.ID, Damage: damage})
			return true
		})
		if archived := c.archive.getArchivedState().BackupDamage; !slices.Equal(archived, damage) {
			t.Fatalf("archived damage = %v, expected %v", archived, damage)
		}
	})
}
