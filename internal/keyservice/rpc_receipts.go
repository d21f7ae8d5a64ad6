package keyservice

import (
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// observedErasure is an erasure with the inputs of its receipt.
type observedErasure struct {
	keyapi.Erasure
	userID    string
	subject   wire.Subject
	salt      receipt.Hash
	tombstone state.Tombstone
}

func (c leaderCall) getErasureStates(payload []byte) (reply []byte, err error) {
	erasures, err := c.waitForErasures(payload)
	for index := range erasures {
		reply = erasures[index].AppendTo(reply)
	}
	return reply, err
}

// replyBuffers hold replies before their compression.
var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c leaderCall) getCompressedErasures(payload []byte) ([]byte, error) {
	if err := c.receiptQueue.checkCapacity(); err != nil {
		return nil, err
	}
	erasures, err := c.waitForErasures(payload)
	if err != nil {
		return nil, err
	}
	receiptCount, logSize := 0, uint64(0)
	for index := range erasures {
		if erasure := &erasures[index]; erasure.State == keyapi.ErasureComplete {
			receiptCount, logSize = receiptCount+1, max(logSize, erasure.tombstone.RemovalIndex+1)
		}
	}
	// A recovery that lacks the end of the round would issue its receipts again, with other cosignatures.
	if view := c.state.View(); logSize > c.archiver.archivedLogSize.Load() {
		if c.archiver.waitForWorkingCopies(c.ctx, view.Mark.Sequence); c.ctx.Err() != nil {
			return nil, driver.NewCanceledError(c.ctx)
		}
		c.archiver.archivedLogSize.raise(view.CosignedLogSize)
	}
	if receiptCount > 0 {
		if err := c.receiptQueue.acquireSlot(c.ctx, receiptCount); err != nil {
			return nil, err
		}
		defer c.receiptQueue.releaseSlot()
	}
	reply := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(reply)
	if *reply, err = c.appendWithReceipts((*reply)[:0], erasures); err != nil {
		return nil, err
	}
	return keyapi.CompressReply(*reply), nil
}

// waitForErasures is linearizable under a leader lease. A complete erasure is permanent, so no later leader
// contradicts it. Any other state is read again after a majority has confirmed the term.
func (c leaderCall) waitForErasures(payload []byte) ([]observedErasure, error) {
	decoder := wire.NewDecoder(payload)
	deadline := time.Now().Add(time.Duration(min(decoder.Uvarint(), uint64(keyapi.MaxReceiptWait))))
	userIDs, err := keyapi.DecodeUserIDs(decoder)
	if err != nil {
		return nil, err
	}
	isConfirmed := false
	return mapUntilError(userIDs, func(userID string) (observedErasure, error) {
		observed := observedErasure{userID: userID}
		if c.ctx.Err() != nil {
			return observed, driver.NewCanceledError(c.ctx)
		}
		observed.subject, observed.salt = c.unlocked.DeriveSubject(userID)
		err := c.waitForErasure(&observed, deadline)
		if !isConfirmed && (err != nil || observed.State != keyapi.ErasureComplete) {
			if err = c.confirmLeadership(c.ctx); err == nil {
				isConfirmed, err = true, c.waitForErasure(&observed, deadline)
			}
		}
		return observed, err
	})
}

// waitForErasure updates observed until its erasure awaits no receipt, or until deadline.
func (c leaderCall) waitForErasure(observed *observedErasure, deadline time.Time) (err error) {
	c.machine.receiptsIssued.waitUntil(c.ctx, time.Until(deadline), func() bool {
		if existed, isUnremoved := c.state.FindUnremoved(observed.subject); isUnremoved {
			observed.Erasure = keyapi.Erasure{State: keyapi.ErasurePending, Existed: existed}
			return false
		}
		observed.Erasure, observed.tombstone, err = c.describeErasure(observed.subject)
		return !observed.State.AwaitsReceipt()
	})
	return err
}

// appendWithReceipts encodes erasures, each complete one with its receipt.
func (c leaderCall) appendWithReceipts(reply []byte, erasures []observedErasure) ([]byte, error) {
	builder := c.state.NewReceiptBuilder()
	var encoder state.ReceiptEncoder
	for _, erasure := range erasures {
		if erasure.State == keyapi.ErasureComplete {
			built, err := builder.BuildReceipt(erasure.userID, erasure.salt, erasure.tombstone)
			if err == nil {
				erasure.Receipt, err = encoder.EncodeReceipt(built)
			}
			if err != nil {
				return nil, err
			}
		}
		reply = erasure.AppendTo(reply)
	}
	return reply, nil
}
