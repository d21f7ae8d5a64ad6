package state

import (
	"cmp"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

// ErasureTarget is a subject to erase.
type ErasureTarget struct {
	Subject wire.Subject
	// StorageID is zero if the leader found no key for the subject.
	StorageID wire.StorageID
	// IsDeferred means that the leader expects a schedule or hold to delay the erasure.
	// The command then writes no tombstone, and an audit does not take it for one.
	IsDeferred bool
	Reference  events.Reference
}

// RequestOrigin is the reason for a RequestErasures.
type RequestOrigin uint8

// The origins of a request.
const (
	// OriginCaller is subject to holds, the minimum delay and a quota.
	OriginCaller RequestOrigin = iota
	// OriginSchedule starts the erasures that are still due and not held.
	OriginSchedule
	// OriginFence repeats erasures that had started before a recovery lost them.
	OriginFence
)

// RequestTerms are the fields of RequestErasures that need wire.ClusterVersion2.
type RequestTerms struct {
	Origin RequestOrigin
	Source string
	Timing schedule.Timing
	// Now may be zero unless the origin is a schedule or the policy needs it.
	Now schedule.AgreedTime
	// Suspends suspends the users whose erasure has to wait. It needs wire.ClusterVersion3.
	Suspends bool
	// IsAtomic rejects the command with ErrTargetCreated instead of skipping a target, so that no
	// refusal can follow a part of a batch. It needs wire.ClusterVersion4.
	IsAtomic bool
	// MaxRequestMillis, unless zero, is the upper bound of a request time that one slow clock
	// may have backdated. It needs wire.ClusterVersion4.
	MaxRequestMillis int64
}

// ErrTargetCreated means that the leader must build the command again.
var ErrTargetCreated = fmt.Errorf("a user of the batch was created meanwhile: %w", wire.ErrStale)

// RequestErasures writes a tombstone for each target that has none, or schedules that.
// Its value is the []wire.Subject that it skipped because they were created after the
// leader looked for their keys; the leader requests those again.
type RequestErasures struct {
	// AccessKeyID is charged for each user whose erasure it had not yet requested. It
	// is empty for a request of the key service itself.
	AccessKeyID       string
	RequestedAtMillis int64
	Targets           []ErasureTarget
	// Terms is nil below wire.ClusterVersion2, and the targets then have only IDs.
	Terms *RequestTerms
}

func (c *RequestErasures) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendString(buffer, c.AccessKeyID), uint64(c.RequestedAtMillis))
	buffer = wire.AppendUvarint(buffer, uint64(len(c.Targets)))
	for _, target := range c.Targets {
		buffer = append(append(buffer, target.Subject[:]...), target.StorageID[:]...)
	}
	if c.Terms == nil {
		return buffer
	}
	buffer = wire.AppendString(append(buffer, byte(c.Terms.Origin)), c.Terms.Source)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(c.Terms.Timing.NotBeforeMillis)), c.Terms.Timing.Closure)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(c.Terms.Now.PassedMillis)), uint64(c.Terms.Now.UpcomingMillis))
	for _, target := range c.Targets {
		buffer = target.Reference.AppendTo(wire.AppendBool(buffer, target.IsDeferred))
	}
	hasMaxRequestTime := c.Terms.MaxRequestMillis != 0
	if c.Terms.Suspends || c.Terms.IsAtomic || hasMaxRequestTime {
		buffer = wire.AppendBool(buffer, c.Terms.Suspends)
	}
	if c.Terms.IsAtomic || hasMaxRequestTime {
		buffer = wire.AppendBool(buffer, c.Terms.IsAtomic)
	}
	if hasMaxRequestTime {
		buffer = wire.AppendUvarint(buffer, uint64(c.Terms.MaxRequestMillis))
	}
	return buffer
}

func (c *RequestErasures) decodeFrom(decoder *wire.Decoder) error {
	c.AccessKeyID, c.RequestedAtMillis = decoder.Text(), int64(decoder.Uvarint())
	c.Targets = make([]ErasureTarget, decoder.Count(len(wire.Subject{})+len(wire.StorageID{})))
	for index := range c.Targets {
		decoder.Fill(c.Targets[index].Subject[:])
		decoder.Fill(c.Targets[index].StorageID[:])
	}
	if decoder.Remaining() == 0 {
		return decoder.Err()
	}
	c.Terms = &RequestTerms{
		Origin: RequestOrigin(decoder.Byte()), Source: decoder.Text(),
		Timing: schedule.Timing{NotBeforeMillis: int64(decoder.Uvarint()), Closure: decoder.Uvarint()},
		Now:    schedule.AgreedTime{PassedMillis: int64(decoder.Uvarint()), UpcomingMillis: int64(decoder.Uvarint())},
	}
	for index := range c.Targets {
		c.Targets[index].IsDeferred, c.Targets[index].Reference = decoder.Bool(), events.DecodeReference(decoder)
	}
	c.Terms.Suspends = decoder.Remaining() > 0 && decoder.Bool()
	if c.Terms.IsAtomic = decoder.Remaining() > 0 && decoder.Bool(); decoder.Remaining() > 0 {
		c.Terms.MaxRequestMillis = int64(decoder.Uvarint())
	}
	return decoder.Err()
}

// plannedErasure is the effect of a RequestErasures on one subject.
type plannedErasure struct {
	*ErasureTarget
	// after is nil if the subject has no record and needs none.
	before, after *schedule.Record
	// dueAtMillis is that of the event.
	dueAtMillis int64
	// isRepeated means that the request is stored, but is no event; see schedule.Record.IsRepetition.
	isRepeated bool
}

// requestPlan holds the effects of a RequestErasures, which may still be rejected.
type requestPlan struct {
	RequestTerms
	request      schedule.Request
	erasures     []plannedErasure
	skipped      []wire.Subject
	chargedCount int
	// restricted are the users whose bucket the command closes, or whom it suspends.
	restricted []wire.StorageID
}

func (c *RequestErasures) apply(tx *transaction) (any, error) {
	plan, err := c.buildPlan(tx)
	if err == nil && plan.IsAtomic && len(plan.skipped) > 0 {
		return nil, ErrTargetCreated
	}
	if err == nil && c.AccessKeyID != "" {
		err = tx.chargeErasures(c.AccessKeyID, plan.chargedCount, c.RequestedAtMillis)
	}
	if err != nil || len(plan.erasures) == 0 {
		return plan.skipped, err
	}
	batch := &events.Batch{
		Type: adminapi.EventErasureRequested, AtMillis: c.RequestedAtMillis, Actor: keyapi.Actor{AccessKeyID: c.AccessKeyID, Source: plan.Source},
		Entries: make([]events.Entry, 0, len(plan.erasures)),
	}
	if plan.Origin != OriginCaller {
		batch.Type = adminapi.EventErasureStarted
	}
	// An earlier bound concerns no erasure once all have their receipts.
	if plan.MaxRequestMillis > tx.next.MaxRequestMillis || tx.next.MaxRequestMillis != 0 && tx.next.ReceiptCount == tx.next.RequestCount {
		tx.editControl().MaxRequestMillis = plan.MaxRequestMillis
	}
	tx.reserveRecords(acceptedRecordCount * len(plan.erasures))
	// The plan has assigned feed positions to these, so they precede the erased users.
	for _, storageID := range plan.restricted {
		tx.appendRestriction(storageID)
	}
	for _, erasure := range plan.erasures {
		if erasure.after != nil {
			tx.updateSchedule(erasure.Subject, erasure.before, erasure.after)
		}
		if erasure.after == nil || erasure.after.IsStarted {
			tx.acceptErasure(*erasure.ErasureTarget, c.RequestedAtMillis)
		}
		if !erasure.isRepeated {
			batch.Entries = append(batch.Entries, events.Entry{Subject: erasure.Subject, DueAtMillis: erasure.dueAtMillis, Reference: erasure.Reference})
		}
	}
	if len(batch.Entries) > 0 {
		tx.appendEvents(batch)
	}
	return plan.skipped, nil
}

func (c *RequestErasures) buildPlan(tx *transaction) (plan requestPlan, err error) {
	if c.Terms != nil {
		plan.RequestTerms = *c.Terms
	}
	plan.request = schedule.Request{AccessKeyID: c.AccessKeyID, RequestedAtMillis: c.RequestedAtMillis, Closure: plan.Timing.Closure}
	if plan.Origin == OriginCaller {
		plan.request.DueAtMillis, err = tx.next.Schedules.GetDueMillis(plan.Timing, plan.Now)
	}
	plan.erasures = make([]plannedErasure, 0, len(c.Targets))
	seen := make(map[wire.Subject]bool, len(c.Targets))
	for index := 0; index < len(c.Targets) && err == nil; index++ {
		if target := &c.Targets[index]; !seen[target.Subject] {
			seen[target.Subject] = true
			err = plan.addTarget(tx, target)
		}
	}
	if c.Terms == nil {
		plan.chargedCount += len(plan.skipped) // Release 0.2.0 repeats those without an access key.
	}
	return plan, err
}

func (p *requestPlan) addTarget(tx *transaction, target *ErasureTarget) error {
	hasKey, isErased, err := tx.inspectSubject(target.Subject)
	if isErased || err != nil {
		return err
	}
	isStorageIDMissing := hasKey && target.StorageID == wire.StorageID{}
	record, err := tx.GetActiveSchedule(target.Subject)
	switch startMillis := record.GetStartMillis(); {
	case err != nil:
		return err
	case p.Suspends && isStorageIDMissing:
		p.skipped = append(p.skipped, target.Subject)
		return nil
	case p.Origin == OriginCaller && (p.request.DueAtMillis != 0 || record.IsHeld() || target.IsDeferred):
		return p.deferTarget(tx, target, record)
	case p.Origin == OriginSchedule && (startMillis == 0 || startMillis > p.Now.PassedMillis):
		return nil // A cancellation or a hold came first.
	case isStorageIDMissing:
		p.skipped = append(p.skipped, target.Subject)
		return nil
	}
	erasure := plannedErasure{ErasureTarget: target}
	if record.IsActive() {
		erasure.before, erasure.after = new(record), new(record)
		if erasure.after.IsStarted = true; p.Origin == OriginCaller {
			erasure.after.AddRequest(schedule.Request{
				AccessKeyID: p.request.AccessKeyID, RequestedAtMillis: p.request.RequestedAtMillis, DueAtMillis: p.request.RequestedAtMillis,
			})
		} else {
			erasure.dueAtMillis = record.GetDueMillis()
		}
	}
	p.addErasure(erasure, &record)
	return nil
}

// deferTarget takes the target's active record, which may be empty.
func (p *requestPlan) deferTarget(tx *transaction, target *ErasureTarget, record schedule.Record) (err error) {
	if !record.IsActive() {
		record, _, err = tx.readSchedule(inactiveSchedulePrefix, target.Subject)
	}
	if closure := p.request.Closure; err == nil && closure != 0 && closure <= record.CancelledClosure {
		err = fmt.Errorf("the deletion of the bucket was cancelled meanwhile: %w", wire.ErrConflict)
	}
	request, changed := p.request, record
	request.DueAtMillis = cmp.Or(request.DueAtMillis, request.RequestedAtMillis)
	if tx.next.Version >= wire.ClusterVersion5 {
		request.Reference = target.Reference
	}
	restricted := p.restricted
	restrictsAccess := p.Suspends || request.Closure != 0 && tx.next.Version >= wire.ClusterVersion3
	if restrictsAccess && target.StorageID != (wire.StorageID{}) {
		restricted = append(restricted, target.StorageID)
	}
	if p.Suspends {
		request.SuspensionPosition = tx.next.GetFeedPosition(tx.next.RevocationCount + uint64(len(restricted)))
	}
	if err == nil && changed.AddRequest(request) {
		p.restricted = restricted
		p.addErasure(plannedErasure{
			ErasureTarget: target, before: &record, after: &changed, dueAtMillis: request.DueAtMillis, isRepeated: record.IsRepetition(request),
		}, &record)
	}
	return err
}

func (p *requestPlan) addErasure(erasure plannedErasure, record *schedule.Record) {
	if p.erasures = append(p.erasures, erasure); !record.HasRequest(p.request.AccessKeyID) {
		p.chargedCount++
	}
}
