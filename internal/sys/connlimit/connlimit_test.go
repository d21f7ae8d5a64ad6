package connlimit

import "testing"

type fakeConnection struct{ isClosed bool }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestFullSetClosesItsLeastRecentlyUsedConnection(t *testing.T) {
	var removed, used, idle, added fakeConnection
	set := Set{MaxCount: 2}
	set.Touch(&removed)
	set.Touch(&used)
	set.Remove(&removed)
	for _, connection := range []*fakeConnection{&idle, &used, &added} {
		set.Touch(connection)
	}
	if removed.isClosed || used.isClosed || !idle.isClosed || added.isClosed {
		t.Errorf("closed: removed %v, used %v, idle %v, added %v; expected only idle", removed, used, idle, added)
	}
}
