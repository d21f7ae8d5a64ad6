package keyservice

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRecoveryKeepsTheLastReceiptAndAccessKey(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, key := startMirroredCluster(t, 3), wire.GenerateAccessKey(wire.AllPermissions)
		recoverAtOnce := func() {
			c.loseKeyDirectories()
			testutil.RequireValue(c.recoverAll(RecoveryConfig{}))
			time.Sleep(time.Minute) // A later cosignature has another time.
			c.ctx = newTestContext(t)
			c.startNodes(c.nodes...)
		}
		c.createUser("halina")
		c.requestErasures("halina")
		issued, receiptCount := c.getErasure("halina", testTimeout).Receipt, c.getStatus().ReceiptCount
		c.stopNodes(c.nodes...)
		if recovery := testutil.RequireValue(c.recoverAll(RecoveryConfig{IsDrill: true})); recovery.ReceiptCount != receiptCount {
			t.Errorf("recovery = %+v, expected %d receipts", recovery, receiptCount)
		}
		recoverAtOnce()
		if recovered := c.getErasure("halina", testTimeout).Receipt; !bytes.Equal(recovered, issued) {
			t.Errorf("receipt after the recovery = %s, expected %s", recovered, issued)
		}

		c.waitForMirrors()
		testutil.RequireNoError(t, c.client.CreateAccessKey(c.ctx, key))
		recoverAtOnce()
		if keys := testutil.RequireValue(c.client.ListAccessKeys(c.ctx)); !slices.ContainsFunc(keys, func(info keyapi.AccessKeyInfo) bool { return info.Key.ID == key.ID }) {
			t.Errorf("access keys after the recovery = %+v, expected %s", keys, key.ID)
		}
	})
}
