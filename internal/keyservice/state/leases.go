package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const maxLeaseCount = 4096

// LeaseID names one registration. It is never reused.
type LeaseID uint64

// LeaseHolder is a gateway process.
type LeaseHolder struct {
	Node    wire.NodeID `json:"node"`
	Session string      `json:"session"`
	// StartedAt orders the processes of a session, of which only the last runs.
	StartedAt time.Duration `json:"started_at"`
}

// Lease is the registration of a gateway that may cache user keys.
type Lease struct {
	ID     LeaseID     `json:"id"`
	Holder LeaseHolder `json:"holder"`
}

// FindLease returns the registration of holder.
func (c *Control) FindLease(holder LeaseHolder) (LeaseID, bool) {
	for _, lease := range c.Leases {
		if lease.Holder == holder {
			return lease.ID, true
		}
	}
	return 0, false
}

// RegisterLease registers a gateway unless it is registered. It drops the lease
// of the previous process in the same session.
type RegisterLease struct {
	Holder LeaseHolder `json:"holder"`
}

func (c *RegisterLease) apply(tx *transaction) (any, error) {
	if _, found := tx.next.FindLease(c.Holder); found {
		return nil, nil
	}
	control := tx.editControl()
	hasSameSession := func(lease Lease) bool {
		return lease.Holder.Node == c.Holder.Node && lease.Holder.Session == c.Holder.Session
	}
	if index := slices.IndexFunc(control.Leases, hasSameSession); index >= 0 && control.Leases[index].Holder.StartedAt > c.Holder.StartedAt {
		return nil, fmt.Errorf("a later process of gateway %s is registered: %w", c.Holder.Node, wire.ErrStale)
	}
	if control.Leases = slices.DeleteFunc(control.Leases, hasSameSession); len(control.Leases) >= maxLeaseCount {
		return nil, fmt.Errorf("gateway count at limit %d: %w", maxLeaseCount, wire.ErrQuota)
	}
	control.Leases = append(control.Leases, Lease{ID: LeaseID(tx.next.Mark.Sequence), Holder: c.Holder})
	return nil, nil
}

// DropLeases deregisters gateways whose leases expired or were released.
type DropLeases struct {
	IDs []LeaseID `json:"ids"`
}

func (c *DropLeases) apply(tx *transaction) (any, error) {
	control := tx.editControl()
	control.Leases = slices.DeleteFunc(control.Leases, func(lease Lease) bool { return slices.Contains(c.IDs, lease.ID) })
	return nil, nil
}
