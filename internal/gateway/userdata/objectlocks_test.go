package userdata

import (
	"context"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestObjectLockBlocksOnlyItsOwnObject(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		locks := newObjectLocks()
		var unlocks []func()
		for index := range 4096 {
			unlock, err := locks.lockObject(ctx, envelope.ObjectID{2: byte(index >> 8), 3: byte(index)})
			if err != nil {
				t.Fatalf("object %d waited for another object's lock: %v", index, err)
			}
			unlocks = append(unlocks, unlock)
		}
		if _, err := locks.lockObject(ctx, envelope.ObjectID{}); err == nil {
			t.Error("one object was locked twice")
		}
		for _, unlock := range unlocks {
			unlock()
		}
		if count := len(locks.locks); count != 0 {
			t.Errorf("%d locks remain, expected 0", count)
		}
	})
}
