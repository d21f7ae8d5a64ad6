package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The gateway has the key cached, and hears nothing from the key nodes. Only the fence can refuse it before its lease ends.
func TestGatewayThatMissesAnErasureDecryptsNoMessageAfterTheFence(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		const userID = "halina"
		ctx, cutOff, connected := c.t.Context(), c.newAdminClient(c.target.Gateways[0].URL), c.newAdminClient(c.target.Gateways[1].URL)
		testutil.RequireValue(connected.CreateUsers(ctx, userID))
		ciphertext := testutil.RequireValue(connected.Encrypt(ctx, userID, []byte("caption"), nil))
		testutil.RequireValue(cutOff.Decrypt(ctx, userID, ciphertext, nil))
		c.cutLinks(c.listMachines(wire.RoleGateway)[:1], c.listMachines(wire.RoleKey))
		go func() { _, _ = connected.RequestErasures(ctx, userID) }() // The wait for the receipt shows its outcome.
		time.Sleep(3 * time.Second)
		if _, err := cutOff.Decrypt(ctx, userID, ciphertext, nil); !errors.Is(err, client.ErrNotFound) {
			c.t.Errorf("Decrypt during the lease = %v, expected ErrNotFound", err)
		}
		testutil.RequireValue(connected.WaitForReceipt(ctx, userID))
		c.endFaults()
		for _, gateway := range []*client.Client{cutOff, connected} {
			if _, err := gateway.Decrypt(ctx, userID, ciphertext, nil); !errors.Is(err, client.ErrNotFound) {
				c.t.Errorf("Decrypt after the receipt = %v, expected ErrNotFound", err)
			}
		}
	})
}
