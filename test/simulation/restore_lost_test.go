package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestWriteAfterARestoreOutlivesTheDefaultRuleThatItsLostRuleHadReplaced(t *testing.T) {
	const userID, name = "halina", "thesis"
	simulate(t, layout{storageNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		ctx, s3Client := c.t.Context(), c.newS3Client(0)
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireValue(c.admin.SetBucketDefaults(ctx, fmt.Appendf(nil,
			`{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": %q}, "Expiration": {"Date": "%d-01-01T00:00:00Z"}}]}`, name, pastYear)))
		backupID := c.createQuietBackup()
		c.setExpirationYear(userID, futureYear)
		c.loseAndRestorePartitions(backupID)
		testutil.RequireNoError(c.t, s3Client.Put(ctx, userID, name, []byte("text")))
		time.Sleep(40 * time.Second) // The leader frees what is due meanwhile.
		testutil.RequireValue(s3Client.Get(ctx, userID, name))
		c.passGracePeriod(userID, name)
	})
}
