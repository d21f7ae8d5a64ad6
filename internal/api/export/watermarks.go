package export

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Watermarks are sorted by their users.
type Watermarks []keyapi.UserWatermark

func (w Watermarks) findIndex(user wire.StorageID) (index int, isFound bool) {
	return slices.BinarySearchFunc(w, user, func(watermark keyapi.UserWatermark, user wire.StorageID) int { return watermark.User.Compare(user) })
}

// GetWatermark returns the zero value if user has none.
func (w Watermarks) GetWatermark(user wire.StorageID) keyapi.UserWatermark {
	if index, isFound := w.findIndex(user); isFound {
		return w[index]
	}
	return keyapi.UserWatermark{}
}

// SelectUsers returns a copy of the watermarks in ranges, which must be sorted and disjoint.
func (w Watermarks) SelectUsers(ranges ...wire.Range) (selected Watermarks) {
	for _, users := range ranges {
		for index, _ := w.findIndex(users.Start); index < len(w) && users.Contains(w[index].User); index++ {
			selected = append(selected, w[index])
		}
	}
	return selected
}
