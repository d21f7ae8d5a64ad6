package keyservice

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxListedUserCount bounds each list of a keyapi.UserStatePage.
const maxListedUserCount = 1 << 16

// userStateLister lets the calls that wait for one scan of the state share the next one, because the
// partitions of a node or a site return together.
type userStateLister struct {
	startedScanCount atomic.Uint64
	mutex            sync.Mutex
	// latest has all ranges, and sorted lists. latestScanNumber is the value of startedScanCount for its scan.
	latest           keyapi.UserStatePage
	latestScanNumber uint64
}

// getCurrentStates returns the result of a scan that started during the call.
func (l *userStateLister) getCurrentStates(scan func() (keyapi.UserStatePage, error)) (keyapi.UserStatePage, error) {
	earlierScanCount := l.startedScanCount.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.latestScanNumber <= earlierScanCount {
		scanNumber := l.startedScanCount.Add(1)
		states, err := scan()
		if err != nil {
			return states, err
		}
		for _, users := range []keyapi.StorageIDs{states.Fenced, states.Held, states.Released} {
			slices.SortFunc(users, wire.StorageID.Compare)
		}
		l.latest, l.latestScanNumber = states, scanNumber
	}
	return l.latest, nil
}

// listUserStates needs no root key, because a restarted partition serves nobody until it has the answer.
func (c leaderCall) listUserStates(query keyapi.UserStateQuery) (keyapi.UserStatePage, error) {
	if query.ListsAllFences {
		return c.listAllFences(query.Users)
	} else if query.ListsWatermarks {
		return c.listWatermarks(query.Users)
	}
	lister, listHolds := &c.pendingUserStates, c.listPendingHolds
	if query.IncludesConfirmedHolds {
		lister, listHolds = &c.allUserStates, c.listAllHolds
	}
	page, err := lister.getCurrentStates(func() (keyapi.UserStatePage, error) {
		states := keyapi.UserStatePage{Sequence: c.state.View().GetPosition()}
		if err := listHolds(&states); err != nil {
			return states, err
		}
		return states, c.listOldFences(&states)
	})
	lists := []*keyapi.StorageIDs{&page.Fenced, &page.Held, &page.Released}
	for _, list := range lists {
		if users := selectUsers(*list, query.Users); len(users) > maxListedUserCount {
			query.Users.End, page.Next = users[maxListedUserCount], users[maxListedUserCount]
		}
	}
	for _, list := range lists {
		*list = selectUsers(*list, query.Users)
	}
	return page, err
}

// listAllFences reads only the index of users, so its cost does not grow with the erasures of other partitions.
func (c leaderCall) listAllFences(users wire.Range) (page keyapi.UserStatePage, err error) {
	if page.Fenced, err = c.state.ListErased(users, maxListedUserCount+1); len(page.Fenced) > maxListedUserCount {
		page.Fenced, page.Next = page.Fenced[:maxListedUserCount], page.Fenced[maxListedUserCount]
	}
	return page, err
}

func (c leaderCall) listWatermarks(users wire.Range) (page keyapi.UserStatePage, err error) {
	const limit = keyapi.MaxBatchUserCount
	if page.Watermarks, err = c.state.ListWatermarks(users, limit+1); len(page.Watermarks) > limit {
		page.Watermarks, page.Next = page.Watermarks[:limit], page.Watermarks[limit].User
	}
	return page, err
}

func selectUsers(sorted keyapi.StorageIDs, users wire.Range) keyapi.StorageIDs {
	if users.HasEnd() {
		end, _ := slices.BinarySearchFunc(sorted, users.End, wire.StorageID.Compare)
		sorted = sorted[:end]
	}
	start, _ := slices.BinarySearchFunc(sorted, users.Start, wire.StorageID.Compare)
	return sorted[start:]
}

func (c leaderCall) listPendingHolds(states *keyapi.UserStatePage) error {
	for after := (wire.Subject{}); ; {
		listed, err := c.state.ListUnconfirmedHolds(after, keyapi.MaxBatchUserCount)
		if err != nil || len(listed) == 0 {
			return err
		}
		for _, record := range listed {
			if after = record.Subject; record.IsHoldPending() {
				states.Held = append(states.Held, record.Hold.StorageID)
			}
		}
	}
}

// listAllHolds omits the releases of a history that may be outdated, because a release destroys versions.
func (c leaderCall) listAllHolds(states *keyapi.UserStatePage) error {
	for cursor := ""; ; {
		page, err := c.logic.ListHeld(cursor)
		states.Held = append(states.Held, page.Held...)
		if c.hasRoot.Load() && c.logic.CheckHistory() == nil {
			states.Released = append(states.Released, page.Released...)
		}
		if cursor = page.Cursor; err != nil || cursor == "" {
			return err
		}
	}
}

// listOldFences reads only the oldest pending erasures, so a wave of new ones costs nothing.
func (c leaderCall) listOldFences(states *keyapi.UserStatePage) error {
	maxRequestMillis := c.Endpoint.GetClock().Now().Add(-keyapi.ListedFenceAge).UnixMilli()
	sequence, err := c.findFirstPending()
	for limit := 1; err == nil; limit = min(2*limit, keyapi.MaxBatchUserCount) {
		erasures, err := c.state.ListPending(sequence, limit)
		if err != nil || len(erasures) == 0 {
			return err
		}
		for _, erasure := range erasures {
			if erasure.RemovalIndex == 0 && erasure.RequestedAtMillis > maxRequestMillis {
				return nil
			}
			if sequence = erasure.Sequence + 1; erasure.Existed() {
				states.Fenced = append(states.Fenced, erasure.StorageID)
			}
		}
	}
	return err
}

// findFirstPending continues from its last result. A scan from zero would pass the deleted record of each completed
// erasure that no compaction has dropped, and a wave leaves millions.
func (t *term) findFirstPending() (uint64, error) {
	sequence := t.state.View().RequestCount
	erasures, err := t.state.ListPending(t.firstPendingSequence.Load(), 1)
	if err != nil {
		return 0, err
	}
	if len(erasures) > 0 {
		sequence = erasures[0].Sequence
	}
	t.firstPendingSequence.raise(sequence)
	return sequence, nil
}
