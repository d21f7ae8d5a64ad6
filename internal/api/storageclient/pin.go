package storageclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// Pin postpones the deletion of the blobs that were live in a partition when it was
// taken. It is replicated, so it outlives a change of leader, and both halves of a
// split inherit it. It expires if its holder stops for the nodes' pin timeout.
type Pin struct {
	client       *Client
	users        wire.Range
	id           uint64
	stopRenewals context.CancelFunc
}

// PinBlobs pins the partition that starts at users.Start, and renews the pin at
// renewalInterval until Release. It needs the storage role and wire.ClusterVersion2.
func (c *Client) PinBlobs(ctx context.Context, users wire.Range, renewalInterval time.Duration) (*Pin, error) {
	pin := &Pin{client: c, users: users, id: rand.Uint64()}
	var renewalContext context.Context
	renewalContext, pin.stopRenewals = context.WithCancel(context.Background())
	if _, err := c.runCommand(ctx, pin.newCommand(storageapi.CommandPinBlobs, users.Start)); err != nil {
		pin.Release()
		return nil, err
	}
	go func() {
		for wait.Sleep(renewalContext, renewalInterval) == nil {
			pin.sendToEachPartition(storageapi.CommandRenewPin)
		}
	}()
	return pin, nil
}

func (p *Pin) newCommand(kind storageapi.CommandKind, user wire.StorageID) *storageapi.Command {
	return &storageapi.Command{Kind: kind, Commit: storageapi.Commit{User: user}, Argument: p.id}
}

func (p *Pin) sendToEachPartition(kind storageapi.CommandKind) {
	for _, partition := range p.client.placement.GetMap().ListOverlapping(p.users) {
		p.client.sendCommand(p.newCommand(kind, partition.Range.Start))
	}
}

// Renew returns nil if the pin has protected the blobs of user until now.
func (p *Pin) Renew(ctx context.Context, user wire.StorageID) error {
	_, err := p.client.runCommand(ctx, p.newCommand(storageapi.CommandRenewPin, user))
	if errors.Is(err, wire.ErrNotFound) {
		return fmt.Errorf("the pin on the partition's blobs has expired: %w", wire.ErrUnavailable)
	}
	return err
}

// Release removes the pin in the background.
func (p *Pin) Release() {
	p.stopRenewals()
	p.sendToEachPartition(storageapi.CommandUnpinBlobs)
}
