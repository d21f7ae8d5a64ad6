package returned

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned/stampmerge"
)

// expiredVersions holds the retained records that expiries have left of each object of one user, without their contents.
type expiredVersions map[storageapi.ObjectAddress][]storageapi.Record

// detectNewerRules adds the user of the returned config item to usersWithNewerRules if its rules follow those of
// stored, or if an earlier attempt has stored it without adding its coverage.
func (m *Merge) detectNewerRules(item *object, stored storageapi.UserConfig) error {
	user, write := item.address.User, item.records[0].Attributes.Stamps.Write
	storedGeneration := export.ParseConfigValue(stored.Value).GetGeneration()
	returnedGeneration := export.ParseConfigValue(item.records[0].Value).GetGeneration()
	isCovered := m.storedCoverage.SelectAddress(item.address).Covers(write)
	if m.getOrder(user) != orderByStamps || isCovered || returnedGeneration == 0 || returnedGeneration < storedGeneration {
		return nil
	}
	if returnedGeneration == storedGeneration {
		stamps, err := m.Target.GetConfigStamps(user, stored.Revision)
		if err != nil || stamps.Write != write {
			return err
		}
	}
	m.usersWithNewerRules.Store(user, sync.OnceValues(func() (expiredVersions, error) { return m.listExpiredVersions(user) }))
	return nil
}

func (m *Merge) hasNewerRules(user wire.StorageID) bool {
	_, exists := m.usersWithNewerRules.Load(user)
	return exists
}

// isExpired reports whether entry may be what an expiry has left of a version.
func isExpired(entry storageapi.Record) bool {
	return entry.Attributes.Stamps.IsDerived || entry.Expiry.HasNoValue
}

// listExpiredVersions puts each object's newest version first, and a version's current record before its noncurrent one.
func (m *Merge) listExpiredVersions(user wire.StorageID) (expiredVersions, error) {
	records, err := m.Target.ListExpiredVersions(user)
	slices.SortFunc(records, func(a, b storageapi.Record) int {
		return cmp.Or(b.Attributes.Stamps.Write.Compare(a.Attributes.Stamps.Write), cmp.Compare(len(a.Key), len(b.Key)))
	})
	versions := expiredVersions{}
	for _, record := range records {
		if address := storageapi.NewPrefixSpan(user, storageapi.GetOriginalKey(record.Key)).First; !record.Attributes.Stamps.IsDerived {
			versions[address] = append(versions[address], record)
		}
	}
	return versions, err
}

// undoExpiries stores the versions at address again that the partition has retained at their expiry, if the replica had
// replaced its rules. The replica need not have them: a client may have written them since, or another replica has added them.
func (m *Merge) undoExpiries(ctx context.Context, address storageapi.ObjectAddress) (isChanged bool, _ error) {
	listVersions, hasNewerRules := m.usersWithNewerRules.Load(address.User)
	if !hasNewerRules {
		return false, nil
	}
	versions, err := listVersions.(func() (expiredVersions, error))()
	if err != nil {
		return false, err
	}
	for _, entry := range versions[address] {
		isStored, err := m.undoExpiry(ctx, address, entry)
		if err != nil {
			return false, err
		}
		isChanged = isChanged || isStored
	}
	return isChanged, nil
}

// undoExpiry merges the retained entry as a copy that covers no command, so a client's later write or deletion prevails.
func (m *Merge) undoExpiry(ctx context.Context, address storageapi.ObjectAddress, entry storageapi.Record) (isChanged bool, _ error) {
	retained, err := m.scanRecords(ctx, storageapi.Scan{User: address.User, Prefix: entry.Key, IsRetained: true, IsForRestore: true})
	contents, exists := retained[string(entry.Key)]
	if err != nil || !exists {
		return false, err
	}
	entry.Meta, entry.Value, entry.Blobs = contents.Meta, contents.Value, contents.Blobs
	entry.Key, entry.Expiry.IsRetainedByExpiry = storageapi.GetOriginalKey(entry.Key), false
	state, err := m.readObject(ctx, address)
	if err != nil {
		return false, err
	}
	result, err := stampmerge.MergeObject(&stampmerge.Input{
		Stored:   stampmerge.Copy{Records: state.Records, Coverage: m.Target.GetCoverage().SelectAddress(address)},
		Returned: stampmerge.Copy{Records: []storageapi.Record{entry}}, HasNewerRules: true, Now: m.startTime,
	})
	if err != nil || len(result.Changes) == 0 || m.IsDryRun {
		return len(result.Changes) > 0, err
	}
	return true, m.commitResult(ctx, address, &state, &result)
}
