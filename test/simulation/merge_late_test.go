package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// passGracePeriod advances all clocks by eight days until the objects of userID with names have expired, and their chunks could be freed.
func (c *cluster) passGracePeriod(userID string, names ...string) {
	forEach(c.listMachines(wire.AllRoles), func(m *machine) { m.clock.SetWallOffset(8 * 24 * time.Hour) })
	time.Sleep(10 * time.Second)
	for _, name := range names {
		c.waitUntil(name+" has expired", func() error {
			if _, err := c.newS3Client(0).Get(c.t.Context(), userID, name); harness.GetErrorCode(err) != "NoSuchKey" {
				return fmt.Errorf("GET has the error code %q, expected NoSuchKey", harness.GetErrorCode(err))
			}
			return nil
		})
	}
	time.Sleep(chunkDeletionDelay)
	c.endFaults() // The admin client cannot sign requests for the stepped clocks.
	time.Sleep(10 * time.Second)
}

// The backup has "old", a lagging replica adds "new", and one of them has the rule. A client writes "later" after the restore.
// The replica that has relaxed the rule returns eight days after the first merge.
func TestLateReplicaUndoesTheExpiriesOfARuleThatItHadReplaced(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		isVersioned, isRuleInBackup := variant%2 == 1, variant >= 2
		t.Run(fmt.Sprint("versioned=", isVersioned, ",rule_in_backup=", isRuleInBackup), func(t *testing.T) {
			simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) { c.checkLateReturn(isVersioned, isRuleInBackup) })
		})
	}
}

func (c *cluster) checkLateReturn(isVersioned, isRuleInBackup bool) {
	const userID = "halina"
	ctx, s3Client, nodes := c.t.Context(), c.newS3Client(0), c.listMachines(wire.RoleStorage)
	if isVersioned {
		c.createVersionedUser(userID)
	} else {
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
	}
	putObjects := func(bodies map[string][]byte) {
		for name, body := range bodies {
			testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, body))
		}
	}
	if isRuleInBackup {
		c.setExpirationDate(userID, firstMidnight)
	}
	putObjects(map[string][]byte{"old": renamedPhoto, "deleted": nil, "overwritten": []byte("first")})
	backupID := c.createQuietBackup()
	if !isRuleInBackup {
		c.setExpirationDate(userID, firstMidnight)
	}
	putObjects(map[string][]byte{"new": renamedPhoto, "note": []byte("text")})
	c.waitForRepair()
	if nodes[0].name == c.listPartitions()[0].PreferredLeader {
		slices.Reverse(nodes)
	}
	time.Sleep(time.Second) // The follower syncs its log meanwhile.
	nodes[0].kill()
	c.postponeExpirationUnrecorded(userID)
	forEach(nodes[1:], (*machine).losePower)
	c.restoreOnEmptyDirectories(backupID)
	expectedBodies := map[string][]byte{"old": renamedPhoto, "new": renamedPhoto, "note": []byte("text")}
	// Under the backup's rule these writes would expire as announced, without a grace period.
	if writes := map[string][]byte{"later": renamedPhoto, "overwritten": []byte("second")}; !isRuleInBackup {
		putObjects(writes)
		putObjects(map[string][]byte{"later deleted": nil})
		maps.Copy(expectedBodies, writes)
	}
	c.remountDataDirectory(nodes[0])
	c.runJob(mergeRequest)
	c.passGracePeriod(userID, "old", "new", "note", "deleted", "later", "later deleted", "overwritten")
	c.deleteNote(userID, "deleted")
	c.deleteNote(userID, "later deleted")

	c.remountDataDirectory(nodes[1])
	c.runJob(mergeRequest)
	time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
	c.restartGateways()
	for name, expected := range expectedBodies {
		if body, err := c.newS3Client(0).Get(ctx, userID, name); err != nil || !bytes.Equal(body, expected) {
			c.t.Errorf("GET of %s = %d bytes, %v, expected %d bytes", name, len(body), err, len(expected))
		}
	}
	for _, name := range []string{"deleted", "later deleted"} {
		if _, err := c.newS3Client(0).Get(ctx, userID, name); harness.GetErrorCode(err) != "NoSuchKey" {
			c.t.Errorf("GET of %q = %v, expected NoSuchKey", name, err)
		}
	}
	if result := c.runJob(mergeRequest).Result; result.RestoredObjects > 0 {
		c.t.Errorf("repeated merge = %+v, expected nothing to recover", result)
	}
}

// A rebuilt controller cannot tell whether an incarnation with other rules came after that of the majority.
func TestVersionOfAMajorityGetsAGracePeriodFromARebuiltController(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, laggingLayout, func(c *cluster) {
		ctx := c.t.Context()
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		c.setExpirationDate(userID, firstMidnight)
		backupID := c.createQuietBackup()
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(ctx, userID, name, []byte("text")))
		c.loseAndRestorePartitions(backupID)
		time.Sleep(2 * time.Second) // A recovery may lose the changes of the last 0.5 s.
		c.recoverKeyServiceFromArchive()
		time.Sleep(time.Until(firstMidnight))
		for _, m := range c.listMachines(wire.RoleStorage)[:2] {
			c.remountDataDirectory(m)
		}
		c.runJob(mergeRequest)
		head, err := c.newS3Client(0).HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(userID), Key: new(name)})
		if expected := "09 Jan 2000"; err != nil || head.Expiration == nil || !strings.Contains(*head.Expiration, expected) {
			c.t.Errorf("HEAD of the merged object = %+v, %v, expected an expiration on %s", head, err, expected)
		}
	})
}
