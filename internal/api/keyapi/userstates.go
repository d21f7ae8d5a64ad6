package keyapi

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ListedFenceAge is the age of an erasure request from which MethodListUserStates lists its pending fence. It is half
// of the time after which a receipt no longer waits for that fence.
const ListedFenceAge = 6 * time.Hour

// UserStateQuery asks for the fences and holds that the partition of Users may lack.
type UserStateQuery struct {
	Users wire.Range `json:"users"`
	// IncludesConfirmedHolds also lists the holds and releases that the partition has acknowledged.
	IncludesConfirmedHolds bool `json:"includes_confirmed_holds,omitempty"`
	// ListsAllFences lists every erased user of the range instead, and no hold.
	ListsAllFences bool `json:"lists_all_fences,omitempty"`
	// ListsWatermarks lists only UserStatePage.Watermarks instead.
	ListsWatermarks bool `json:"lists_watermarks,omitempty"`
}

// UserStatePage answers a UserStateQuery for the users below Next.
type UserStatePage struct {
	Fenced   StorageIDs `json:"fenced"`
	Held     StorageIDs `json:"held"`
	Released StorageIDs `json:"released"`
	// Watermarks are sorted by their users.
	Watermarks []UserWatermark `json:"watermarks,omitempty"`
	// Sequence is as in HeldPage.
	Sequence uint64 `json:"sequence"`
	// Next is zero on the last page, and otherwise the start of the next query's range.
	Next wire.StorageID `json:"next"`
}
