package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestFutureDateOfADeletedKeyValidatesNoVersionAfterARestore(t *testing.T) {
	t.Parallel()
	const userID, name = "halina", "note"
	for caseName, steps := range map[string][]string{
		"backup after the correction":   {"delete", "correct", "back up", "restore"},
		"backup before the correction":  {"delete", "back up", "correct", "restore"},
		"restore before the correction": {"delete", "back up", "restore", "correct"},
		"deletion after the correction": {"correct", "overwrite", "overwrite", "delete", "back up", "restore"},
	} {
		t.Run(caseName, func(t *testing.T) {
			simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
				ctx, client := c.t.Context(), c.newS3Client(0)
				testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
				putObject := func(key string) time.Time {
					c.waitUntil("the write succeeds", func() error { return client.Put(ctx, userID, key, []byte("text")) })
					return *testutil.RequireValue(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: &key})).LastModified
				}
				setOffset := func(offset time.Duration) {
					forEach(c.listMachines(wire.AllRoles), func(m *machine) { m.clock.SetWallOffset(offset) })
					time.Sleep(8 * time.Second)
					putObject("other")
				}
				putObject("other")
				setOffset(10 * time.Minute)
				deletedDates, backupID := []time.Time{putObject(name)}, ""
				for _, step := range steps {
					switch step {
					case "overwrite":
						deletedDates = append(deletedDates, putObject(name))
					case "delete":
						testutil.RequireValue(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(userID), Key: new(name)}))
					case "correct":
						setOffset(0)
					case "back up":
						backupID = c.createQuietBackup()
					case "restore":
						c.loseAndRestorePartitions(backupID)
					}
				}
				date := putObject(name)
				if time.Since(date).Abs() > 2*time.Second {
					c.t.Errorf("LastModified = %s, expected %s", date, time.Now())
				}
				for _, since := range append(deletedDates, date) {
					_, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: new(name), IfModifiedSince: &since})
					if isModified := slices.Contains(deletedDates, since); isModified && err != nil || !isModified && harness.GetErrorCode(err) != "NotModified" {
						c.t.Errorf("HEAD of the version of %s with If-Modified-Since %s = %v, expected isModified = %t", date, since, err, isModified)
					}
				}
			})
		})
	}
}
