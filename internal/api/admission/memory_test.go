package admission

import (
	"errors"
	"strconv"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestEachPriorityHasMemoryThatLowerOnesCannotTake(t *testing.T) {
	const limitBytes = 1600
	memory := NewMemory(limitBytes)
	var reservations []Reservation
	for _, priority := range []Priority{PriorityOptional, PriorityNew, PriorityRunning, PriorityAdmin} {
		var err error
		for err == nil {
			reservation := memory.NewReservation(strconv.Itoa(len(reservations)))
			err = reservation.GrowTo(1, priority)
			reservations = append(reservations, reservation)
		}
		if expected := 100 * int64(priority); !errors.Is(err, wire.ErrOverloaded) || memory.GetUsedBytes() != expected {
			t.Errorf("priority %d: error %v at %d bytes, expected ErrOverloaded at %d", priority, err, memory.GetUsedBytes(), expected)
		}
	}
	for _, reservation := range reservations {
		reservation.Release()
	}
	if memory.GetUsedBytes() != 0 || len(memory.bytesByOwner) != 0 {
		t.Errorf("%d bytes and %d owners remain after all releases", memory.GetUsedBytes(), len(memory.bytesByOwner))
	}
}

func TestGreedyOwnersLeaveMemoryForOthers(t *testing.T) {
	const limitBytes, ownerCount = 16 << 20, 11
	memory := NewMemory(limitBytes)
	for index := range limitBytes >> 10 {
		reservation := memory.NewReservation(strconv.Itoa(index % ownerCount))
		_ = reservation.GrowTo(1<<10, PriorityNew) // The free bytes show the outcome.
	}
	other := memory.NewReservation("other")
	if err := other.GrowTo(1<<20, PriorityNew); err != nil {
		t.Errorf("with %d bytes held by %d owners: %v", memory.GetUsedBytes(), ownerCount, err)
	}
}

func TestDefaultLimitFollowsTheControlGroup(t *testing.T) {
	if testutil.RerunWithMemoryLimit(t, 1<<30) {
		return
	}
	if limitBytes := NewMemory(0).limitBytes; limitBytes != 256<<20 {
		t.Errorf("limit = %d bytes, expected a quarter of 1 GiB", limitBytes)
	}
}
