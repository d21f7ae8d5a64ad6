package engine

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (t Transaction) Fence(user wire.StorageID, revision uint64) {
	if !faultswitch.IsEnabled("ignore-fences") {
		t.FenceUnwrapped(user, revision)
	}
}
