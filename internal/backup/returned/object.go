package returned

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// outcomePrecedence orders the outcomes of units. That of their object is the last one that occurs.
var outcomePrecedence = []error{errSuperseded, errIdentical, errRecovered, errChanged, export.ErrUnordered}

// objectPlan is the commit that gives some units of an object the contents of the returned replica.
type objectPlan struct {
	id     []byte
	commit storageapi.Commit
	// units are those that the commit changes, by upload ID. They were compared as of the entry at index.
	units map[string]*unit
	index uint64
	// reusable holds the blobs of the records that the commit replaces.
	reusable map[storageapi.BlobID]storageapi.BlobRef
}

// mergeObject changes all units in one commit, because the completion of an upload moves blobs between them.
func (m *Merge) mergeObject(ctx context.Context, items []*export.Item, order orderChecker) error {
	first := items[0]
	if first.Kind == export.KindRetained && !m.Target.IsHeld(first.User) {
		return errSuperseded // The partition would delete the record again.
	}
	filledIndex, indexErr := m.getBaseIndex(first.User)
	state, stateErr := m.readObjectState(items, filledIndex)
	current, err := m.readObject(ctx, first)
	if err := cmp.Or(stateErr, indexErr, err); err != nil {
		return err
	}
	c := comparison{current: current, state: &state, filledIndex: filledIndex, order: order, now: m.startTime}
	if first.Kind == export.KindRecord {
		c.filledIndex, c.order = m.adjustForSharedLog(filledIndex, state.TombstoneHorizon, order)
	}
	var lookupErr error
	c.isFilledCopy = func(stored *export.Version) bool {
		isFilled, err := m.isFilledCopy(ctx, first.User, stored, filledIndex)
		lookupErr = cmp.Or(lookupErr, err)
		return isFilled
	}
	if c.mayBeVersioned, err = m.mayBeVersioned(ctx, first, current); err != nil {
		return err
	}
	plan := objectPlan{id: getObjectID(first), units: map[string]*unit{}, index: state.Index}
	outcome := errSuperseded
	for id, u := range groupUnits(items, &state) {
		reason := u.planChanges(&c)
		if reason == nil {
			if plan.units[id] = u; u.omitsVersions && m.Target.IsHeld(first.User) {
				reason = errChanged
			}
		} else if errors.Is(reason, errIdentical) && m.isRecovered(u, current) {
			reason = errRecovered
		}
		if slices.Index(outcomePrecedence, reason) > slices.Index(outcomePrecedence, outcome) {
			outcome = reason
		}
	}
	// An unordered version may need the chunks of the parts that the plan would delete.
	if len(plan.units) == 0 || errors.Is(outcome, export.ErrUnordered) {
		return cmp.Or(lookupErr, outcome)
	}
	if m.addsCoveredWrite(&plan, first.User) {
		return export.ErrUnordered
	}
	if err := plan.buildCommit(m.continuesSource(first.User)); err != nil || m.IsDryRun {
		return err
	}
	if !plan.commit.IsInternal && first.Kind == export.KindRecord {
		plan.commit.Mutations = append(plan.commit.Mutations, m.getProvenance(items).newMarker(plan.id))
	}
	if err := m.commitPlan(ctx, &plan); err != nil || !errors.Is(outcome, errChanged) {
		return err
	}
	return errChanged
}

// addsCoveredWrite reports whether plan has a returned write that the partition covers, and so has replaced or deleted.
func (m *Merge) addsCoveredWrite(plan *objectPlan, user wire.StorageID) bool {
	coverage := m.Target.GetCoverage().SelectAddress(storageapi.NewPrefixSpan(user, plan.id).First)
	for _, u := range plan.units {
		isDeleted := func(item *export.Item) bool {
			stamps := item.Record.Attributes.Stamps
			return !stamps.IsZero() && coverage.Covers(stamps.GetPresence()) && coverage.Covers(stamps.Tags) && !m.isInBackup(user, stamps.Write.Revision)
		}
		if slices.ContainsFunc(u.written, func(item *export.Item) bool { return slices.Contains(u.returned, item) && isDeleted(item) }) {
			return true
		}
	}
	return false
}

// mayBeVersioned returns comparison.mayBeVersioned for the object whose first returned item is first.
func (m *Merge) mayBeVersioned(ctx context.Context, first *export.Item, current map[string]storageapi.Record) (bool, error) {
	lacksID := func(record storageapi.Record) bool {
		version := export.ParseVersion(record)
		return version.IsCurrent() && !version.Deleted && !version.HasLabel
	}
	_, hasReturnedConfig := m.usersWithConfig.Load(first.User)
	if m.IsVersionedByDefault || hasReturnedConfig || !lacksID(first.Record) && !lacksID(current[string(getObjectID(first))]) {
		return true, nil
	}
	config, err := m.fetchConfig(ctx, first.User)
	return len(config.Value) > 0, err
}

func (m *Merge) fetchConfig(ctx context.Context, user wire.StorageID) (config storageapi.UserConfig, err error) {
	err = storageclient.RetryOverload(ctx, func() (err error) {
		config, err = m.Storage.GetConfig(ctx, user)
		return err
	})
	return config, err
}

// getBaseIndex returns the index after which a change in the partition is later than every change of the replica.
func (m *Merge) getBaseIndex(user wire.StorageID) (uint64, error) {
	if m.IsDiverged {
		return math.MaxUint64, nil
	}
	return m.Target.GetFilledIndex(user)
}

// isRecovered reports whether u has become identical after StartIndex.
func (m *Merge) isRecovered(u *unit, current map[string]storageapi.Record) bool {
	if first := u.returned[0]; first.Kind == export.KindRetained {
		return m.StartIndex != 0 && storageapi.GetEntryIndex(current[string(first.Record.Key)].Revision) > m.StartIndex
	}
	return m.StartIndex != 0 && u.isWrittenAfter(m.StartIndex)
}

// buildCommit lets the records keep the revisions of the returned changes if keepsRevisions is set. A newer replica
// of the same incarnation can then replace them. Otherwise they count as changes, which no earlier incarnation replaces.
func (p *objectPlan) buildCommit(keepsRevisions bool) error {
	p.commit, p.reusable = storageapi.Commit{IgnoreConfig: true, IsInternal: keepsRevisions}, map[storageapi.BlobID]storageapi.BlobRef{}
	var puts []storageapi.Mutation
	for _, u := range p.units {
		d := u.describeDifference(0)
		p.commit.User = d.user
		payloadRevision := storageapi.NewRecoveredRevision(d.returned)
		for _, replaced := range u.replaced {
			deletion := storageapi.Mutation{Operation: storageapi.OperationDelete, Key: replaced.Key, Expiry: storageapi.Expiry{PayloadRevision: payloadRevision}}
			p.commit.Mutations = append(p.commit.Mutations, deletion)
			for _, blob := range replaced.Blobs {
				p.reusable[blob.ID] = blob
			}
		}
		if !keepsRevisions {
			p.commit.Mutations = append(p.commit.Mutations, u.listVersionDeletions()...)
		}
		for _, item := range u.written {
			if item.IsDamaged {
				return errUnreadable
			}
			put := export.NewPut(&item.Record)
			put.Blobs, put.Expiry.PayloadRevision = slices.Clone(put.Blobs), cmp.Or(int64(u.changeRevisions[string(put.Key)]), payloadRevision)
			puts = append(puts, put)
		}
	}
	p.commit.Mutations = append(p.commit.Mutations, puts...)
	return nil
}

// checkState fails with storageapi.ErrConditionFailed if any commit has changed a unit of the plan since its comparison.
func (p *objectPlan) checkState(state *export.ObjectState) error {
	isChanged := slices.ContainsFunc(state.Records, func(record storageapi.Record) bool {
		return storageapi.GetEntryIndex(record.Revision) > p.index && p.units[string(storageapi.GetUploadID(record.Key))] != nil
	})
	if isChanged || !state.KnowsChangesAfter(p.index) {
		return storageapi.ErrConditionFailed
	}
	return nil
}

func (m *Merge) commitPlan(ctx context.Context, plan *objectPlan) error {
	commit := &plan.commit
	defer func() {
		for _, upload := range commit.Uploads {
			upload.Abort()
		}
	}()
	if err := m.adoptBlobs(ctx, commit, plan.reusable); err != nil {
		return err
	}
	plan.requireUploadRevisions()
	const conditionBytes = 1 << 10
	if sizeBytes, err := commit.Validate(); err != nil || sizeBytes+conditionBytes > storageapi.MaxCommitBytes {
		staging := export.NewStaging(m.Target, commit.User, m.commit)
		defer staging.Release()
		if err := plan.stagePuts(ctx, staging); err != nil {
			return err
		}
	}
	return export.CommitIfUnchanged(ctx, m.Target, plan.id, commit, plan.checkState, m.commit)
}

// requireUploadRevisions adds conditions for the records that storageapi.NewUnchangedCondition ignores.
func (p *objectPlan) requireUploadRevisions() {
	revisions := map[string]storageapi.Revision{}
	for _, u := range p.units {
		for _, item := range u.written {
			revisions[string(item.Record.Key)] = 0
		}
		for _, replaced := range u.replaced {
			revisions[string(replaced.Key)] = replaced.Revision
		}
	}
	for key, revision := range revisions {
		if storageapi.IsUploadKey([]byte(key)) {
			p.commit.Conditions = append(p.commit.Conditions, storageapi.Condition{Key: []byte(key), Revision: revision})
		}
	}
}

// stagePuts replaces the puts of the commit by their publication.
func (p *objectPlan) stagePuts(ctx context.Context, staging *export.Staging) error {
	payloadRevision := p.commit.Mutations[0].Expiry.PayloadRevision
	if versions := p.units[""]; versions != nil {
		payloadRevision = storageapi.NewRecoveredRevision(versions.describeDifference(0).returned)
	}
	if err := staging.StagePuts(ctx, &p.commit); err != nil {
		return err
	}
	publication := staging.NewPublication()
	publication.Expiry.PayloadRevision = payloadRevision
	p.commit.Mutations = append(p.commit.Mutations, publication)
	return nil
}
