package state

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/internal/keyservice/schedule"
)

// ScheduleTarget is a subject whose record a caller changes.
type ScheduleTarget struct {
	Subject []byte `json:"s"`
	// StorageID is needed for a hold. It is empty if the user has no key.
	StorageID []byte           `json:"i,omitempty"`
	Reference events.Reference `json:"r,omitzero"`
	// SelectedHash is the hash of the reference that CancelErasures.SelectsReference selects.
	SelectedHash []byte `json:"h,omitempty"`
}

// ScheduleChange holds the fields that CancelErasures and ChangeHolds share.
type ScheduleChange struct {
	Actor    keyapi.Actor     `json:"actor"`
	AtMillis int64            `json:"at_millis"`
	Targets  []ScheduleTarget `json:"targets"`
}

// ScheduleOutcome is the value of a command that changes records.
type ScheduleOutcome struct {
	Position uint64
	// IsProvisional means that a recovery may have lost the start of an erasure, which
	// the fence scan would then repeat in spite of the command.
	IsProvisional bool
	// IsRepeated means that a copy of the request came first, so the command changed nothing.
	IsRepeated bool
	// Records has the record of each target just after the command. IsStarted is set
	// for each one whose erasure started first.
	Records []SubjectSchedule
	// PreviousRequests has the requests of each changed record just before the command.
	PreviousRequests map[wire.Subject][]schedule.Request
}

// recordEditor reports whether it changed the record. An error rejects the whole command.
type recordEditor = func(*schedule.Record, ScheduleTarget) (isChanged bool, _ error)

// changeRecords calls edit for each target that has no tombstone.
func (c *ScheduleChange) changeRecords(tx *transaction, eventType string, edit recordEditor) (any, error) {
	outcome := ScheduleOutcome{Position: tx.next.GetPosition(), IsProvisional: tx.next.NeedsFenceScan, Records: make([]SubjectSchedule, len(c.Targets))}
	outcome.PreviousRequests = map[wire.Subject][]schedule.Request{}
	batch := &events.Batch{Type: eventType, AtMillis: c.AtMillis, Actor: c.Actor}
	subjects := make([]wire.Subject, len(c.Targets))
	for index, target := range c.Targets {
		if len(target.Subject) != len(wire.Subject{}) || (len(target.StorageID) != 0 && len(target.StorageID) != len(wire.StorageID{})) {
			return nil, fmt.Errorf("target %d is malformed: %w", index, wire.ErrInvalid)
		}
		subjects[index] = wire.Subject(target.Subject)
	}
	order := OrderBySubject(subjects)
	for rank, index := range order {
		subject, target := subjects[index], c.Targets[index]
		if rank > 0 && subject == subjects[order[rank-1]] {
			outcome.Records[index] = outcome.Records[order[rank-1]]
			continue
		}
		before, err := tx.GetSchedule(subject)
		if err == nil && !before.IsActive() {
			_, before.IsStarted, err = tx.GetTombstone(subject)
		}
		after, isChanged := before, false
		if err == nil && !before.IsStarted {
			isChanged, err = edit(&after, target)
		}
		if err != nil {
			return nil, err
		}
		if isChanged {
			tx.updateSchedule(subject, &before, &after)
			outcome.PreviousRequests[subject] = before.Requests
			batch.Entries = append(batch.Entries, events.Entry{Subject: subject, Reference: target.Reference})
		}
		outcome.Records[index] = SubjectSchedule{Subject: subject, Record: after}
	}
	if len(batch.Entries) > 0 {
		tx.appendEvents(batch)
	}
	return outcome, nil
}

func (c *ScheduleChange) replayOutcome(tx *transaction, _ RequestOutcome) (any, error) {
	value, err := c.changeRecords(tx, "", func(*schedule.Record, ScheduleTarget) (bool, error) { return false, nil })
	outcome, _ := value.(ScheduleOutcome)
	outcome.IsRepeated = true
	return outcome, err
}

func (c *Control) hasPermission(accessKeyID string, permission wire.Permission) bool {
	index := c.findAccessKey(accessKeyID)
	return index >= 0 && c.AccessKeys[index].Key.Permissions&permission != 0
}

// CancelErasures drops requests that have not started. Its value is a ScheduleOutcome.
type CancelErasures struct {
	ScheduleChange
	// RequesterID, if set, selects the requests of one access key. Without the admin
	// permission the actor cancels only its own.
	RequesterID string `json:"requester_id,omitempty"`
	// CoversAllUsers means that the caller named no user, so Targets is a page of the requests of RequesterID.
	CoversAllUsers bool `json:"covers_all_users,omitempty"`
	// SelectsReference selects the requests with the SelectedHash of each target. It needs wire.ClusterVersion5.
	SelectsReference bool `json:"selects_reference,omitempty"`
}

func (c *CancelErasures) apply(tx *transaction) (any, error) {
	requesterID, actorID := c.RequesterID, c.Actor.AccessKeyID
	if !tx.next.hasPermission(actorID, wire.PermissionAdmin) {
		if !tx.next.hasPermission(actorID, wire.PermissionErase) || (requesterID != "" && requesterID != actorID) {
			return nil, fmt.Errorf("access key %s needs the admin permission, or erase for its own requests: %w", actorID, wire.ErrDenied)
		}
		requesterID = actorID
	}
	return c.changeRecords(tx, adminapi.EventErasureCancelled, func(record *schedule.Record, target ScheduleTarget) (bool, error) {
		selector := schedule.RequestSelector{AccessKeyID: requesterID, HasReference: c.SelectsReference, ReferenceHash: target.SelectedHash}
		return record.CancelRequests(selector, c.AtMillis, tx.next.Version), nil
	})
}

// ChangeHolds sets or releases the holds of those targets that have a key. Its value
// is a ScheduleOutcome.
type ChangeHolds struct {
	ScheduleChange
	IsHeld bool `json:"is_held"`
	// ReleasesAll is the argument of schedule.Record.ReleaseHolds. Before wire.ClusterVersion5 every release ends all holds.
	ReleasesAll bool `json:"releases_all,omitempty"`
}

func (c *ChangeHolds) apply(tx *transaction) (any, error) {
	if !tx.next.hasPermission(c.Actor.AccessKeyID, wire.PermissionHold) {
		return nil, fmt.Errorf("access key %s lacks the hold permission: %w", c.Actor.AccessKeyID, wire.ErrDenied)
	}
	eventType := adminapi.EventHoldReleased
	if c.IsHeld {
		eventType = adminapi.EventHoldSet
	}
	return c.changeRecords(tx, eventType, func(record *schedule.Record, target ScheduleTarget) (bool, error) {
		if len(target.StorageID) == 0 {
			return false, nil
		}
		change := schedule.HoldChange{
			Reference: target.Reference, StorageID: wire.StorageID(target.StorageID), AtMillis: c.AtMillis, Position: tx.next.GetPosition(),
		}
		switch {
		case tx.next.Version < wire.ClusterVersion5:
			return record.ChangeHold(c.IsHeld, change.StorageID, change.AtMillis, change.Position), nil
		case c.IsHeld:
			return record.SetHold(change)
		}
		return record.ReleaseHolds(change, c.ReleasesAll)
	})
}

// ConfirmHolds records that the partitions of Subjects have their holds as of Position.
type ConfirmHolds struct {
	Position uint64
	Subjects []wire.Subject
	// Releases, unless empty, has the keyapi.UserWatermark.Release of each subject. It needs wire.ClusterVersion6.
	Releases []storageapi.PartitionPosition
}

func (c *ConfirmHolds) appendTo(buffer []byte) []byte {
	buffer = appendSubjects(wire.AppendUvarint(buffer, c.Position), c.Subjects)
	for _, release := range c.Releases {
		buffer = appendPosition(buffer, release)
	}
	return buffer
}

func (c *ConfirmHolds) decodeFrom(decoder *wire.Decoder) error {
	c.Position, c.Subjects = decoder.Uvarint(), decodeSubjects(decoder)
	if decoder.Remaining() > 0 {
		for range c.Subjects {
			c.Releases = append(c.Releases, decodePosition(decoder))
		}
	}
	return decoder.Err()
}

func (c *ConfirmHolds) apply(tx *transaction) (any, error) {
	for _, index := range slices.CompactFunc(OrderBySubject(c.Subjects), func(a, b int) bool { return c.Subjects[a] == c.Subjects[b] }) {
		before, err := tx.GetActiveSchedule(c.Subjects[index])
		if after := before; err == nil && before.HasUnconfirmedHold() && before.Hold.UnconfirmedPosition <= c.Position {
			after.Hold.UnconfirmedPosition = 0
			// No hold has followed the release, so the partition had none at its position.
			if tx.updateSchedule(c.Subjects[index], &before, &after); len(c.Releases) > 0 && !before.IsHeld() {
				err = tx.raiseWatermark(keyapi.UserWatermark{User: before.Hold.StorageID, Release: c.Releases[index]})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// UpdateErasurePolicy sets the minimum delay or, without one, ends a pending reduction that is due.
type UpdateErasurePolicy struct {
	Actor              keyapi.Actor        `json:"actor,omitzero"`
	Now                schedule.AgreedTime `json:"now"`
	MinimumDelayMillis *int64              `json:"minimum_delay_millis,omitempty"`
	// GatewayLease, unless zero, is the new LeasePolicy.Duration. It needs wire.ClusterVersion5.
	GatewayLease time.Duration `json:"gateway_lease,omitempty"`
}

func (c *UpdateErasurePolicy) apply(tx *transaction) (_ any, err error) {
	details := map[string]string{}
	if c.MinimumDelayMillis != nil || c.GatewayLease == 0 {
		err = c.updateMinimumDelay(tx, details)
	}
	if err == nil && c.GatewayLease != 0 {
		var isChanged bool
		if isChanged, err = tx.setLeaseDuration(c.GatewayLease); isChanged {
			details["gateway_lease_seconds"] = strconv.Itoa(int(c.GatewayLease / time.Second))
		}
	}
	if err == nil && len(details) > 0 {
		tx.appendEvents(&events.Batch{Type: adminapi.EventPolicyChanged, AtMillis: c.Now.PassedMillis, Actor: c.Actor, Details: details})
	}
	return nil, err
}

// updateMinimumDelay adds to details what has changed.
func (c *UpdateErasurePolicy) updateMinimumDelay(tx *transaction, details map[string]string) (err error) {
	policy := &tx.next.Schedules.Policy
	var isChanged bool
	if c.MinimumDelayMillis != nil {
		isChanged, err = policy.SetMinimumDelay(*c.MinimumDelayMillis, c.Now)
	} else if isChanged = policy.IsReductionDue(c.Now); isChanged {
		*policy = schedule.Policy{MinimumDelayMillis: policy.ReducedDelayMillis}
	}
	if !isChanged {
		return err
	}
	details["minimum_erasure_delay_seconds"] = strconv.FormatInt(policy.MinimumDelayMillis/1000, 10)
	if policy.ReductionAtMillis != 0 {
		details["reduced_erasure_delay_seconds"] = strconv.FormatInt(policy.ReducedDelayMillis/1000, 10)
		details["reduction_at"] = time.UnixMilli(policy.ReductionAtMillis).UTC().Format(time.RFC3339)
	}
	return nil
}
