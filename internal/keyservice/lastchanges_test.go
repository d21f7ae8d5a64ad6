package keyservice

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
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

func TestRecoveryKeepsTheLastAcknowledgedOrListedEvent(t *testing.T) {
	for name, isListed := range map[string]bool{"acknowledged": false, "listed": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c, event := startMirroredCluster(t, 3), keyapi.Event{Type: adminapi.EventTokenCreated}
				c.stopNodes(c.nodes...)
				leader := c.startLeaderTerm()
				listEvents := func() []adminapi.Event { return testutil.RequireValue(c.client.ListEvents(c.ctx, "", 0)).Events }
				if isListed {
					testutil.RequireNoError(t, leader.logic.RecordEvent(c.ctx, event))
					listEvents()
				} else {
					testutil.RequireNoError(t, c.client.RecordEvent(c.ctx, event))
				}
				c.instrumentNode = nil
				c.loseKeyDirectories()
				testutil.RequireValue(c.recoverAll(RecoveryConfig{}))
				c.startNodes(c.nodes...)
				if events := listEvents(); !slices.ContainsFunc(events, func(listed adminapi.Event) bool { return listed.Type == event.Type }) {
					t.Errorf("events after the recovery = %+v, expected %s", events, event.Type)
				}
			})
		})
	}
}
