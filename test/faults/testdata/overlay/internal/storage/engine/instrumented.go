package engine

import (
	"github.com/harbornote/shredstore/internal/faultswitch"
	"github.com/harbornote/shredstore/internal/wire"
)

func (t Transaction) Fence(user wire.StorageID, revision uint64) {
	if !faultswitch.IsEnabled("ignore-fences") {
		t.FenceUnwrapped(user, revision)
	}
}
