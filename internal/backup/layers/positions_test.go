package layers

import (
	"reflect"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestIndexHasThePositionOfEachStep(t *testing.T) {
	m, middle := newModel(t, 1, 4), wire.StorageID{0x80}
	request := Request{JobID: m.now.Format("20060102T15"), StartedAt: m.now}
	var expected []CopyPosition
	for _, users := range []wire.Range{{End: middle}, {Start: middle}} {
		m.putRecord(recordName{users.Start, "0123456789abcdef"}, 10)
		request.Range = users
		request.Preceding = new(testutil.RequireValue(Write(t.Context(), m.files, modelView{model: m, users: wire.Range{}}, request)).Entry)
		expected = append(expected, CopyPosition{Range: users, Term: 1, LogIndex: m.logIndex})
	}
	index := testutil.RequireValue(NewReader(m.files).ReadIndex(t.Context(), *request.Preceding))
	if !reflect.DeepEqual(index.Positions, expected) || index.LogIndex != expected[0].LogIndex {
		t.Errorf("positions = %+v and log index = %d, expected %+v and the first of them", index.Positions, index.LogIndex, expected)
	}
}
