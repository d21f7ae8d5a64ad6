package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// userCensus counts the entries of each user that a reclamation pass reads. That is every user after a start
// or a snapshot, so each replica has its zone maps before it leads.
type userCensus struct {
	pass *marking
	// entryCount and nameCount count the records and tombstones of user, and the names in those.
	user                  wire.StorageID
	entryCount, nameCount int

	largeUsers, usersWithExcessNames []wire.StorageID
}

// addEntry takes the arguments of comparison.visit.
func (c *userCensus) addEntry(older, newer *snapshotCursor) {
	item := &cmp.Or(newer, older).item
	if item.Kind != KindRecord {
		return
	}
	if item.User != c.user {
		c.finishUser()
		c.user, c.entryCount, c.nameCount = item.User, 0, 0
	}
	if newer == nil || newer.isFenced {
		return
	}
	c.entryCount++
	if isNamedTombstone(newer.value) {
		c.nameCount++
	}
}

func (c *userCensus) finishUser() {
	if c.entryCount >= minLargeUserEntries {
		c.largeUsers = append(c.largeUsers, c.user)
	} else if c.entryCount < minLargeUserEntries/2 {
		c.pass.engine.zoneMaps.replaceMap(c.user, nil)
	}
	if c.nameCount > MaxDeletedNames+MaxDeletedNames/10 {
		c.usersWithExcessNames = append(c.usersWithExcessNames, c.user)
	}
}

// finishCensus builds the zone maps that large users lack, and enforces MaxDeletedNames.
func (c *userCensus) finishCensus(ctx context.Context) (err error) {
	c.finishUser()
	for index := 0; index < len(c.largeUsers) && err == nil; index++ {
		err = c.pass.engine.buildZoneMap(ctx, c.largeUsers[index], c.pass.scannedCount.pacer)
	}
	for _, user := range c.usersWithExcessNames {
		if partition := c.pass.findPartition(user); partition != nil {
			err = errors.Join(err, partition.removeExcessNames(user))
		}
	}
	return err
}
