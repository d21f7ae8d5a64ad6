package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

type modelRecord struct {
	index   uint64
	payload []byte
}

// expectScan compares a scan with the records of the model.
func (f *fixture) expectScan(scan storageapi.Scan, model map[string]modelRecord) {
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool {
		isHidden := model[key].index <= scan.Since.Index || (model[key].payload == nil && scan.Since.Index == 0)
		return isHidden || !strings.HasPrefix(key, string(scan.Prefix)) || key <= string(scan.After)
	})
	page, err := f.partition.Scan(&scan, math.MaxInt)
	testutil.RequireNoError(f.t, err)
	if page.More != (len(expected) > scan.Limit) || len(page.Items) != min(len(expected), scan.Limit) {
		f.t.Fatalf("scan %+v: %d items, more = %v, expected %d in all", scan, len(page.Items), page.More, len(expected))
	}
	for index, item := range page.Items {
		if key := expected[index]; string(item.Key) != key || !bytes.Equal(f.readPayload(&item), model[key].payload) {
			f.t.Fatalf("scan %+v: item %d has key %s or a wrong payload, expected %s", scan, index, item.Key, key)
		}
	}
}

func TestRandomOperationsMatchModel(t *testing.T) {
	const userCount, keyCount = 4, 30
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			models := make(map[wire.StorageID]map[string]modelRecord)
			for step := range 3000 {
				// The users differ only after the prefix by which buffers are sorted.
				user, key := wire.StorageID{15: byte(random.IntN(userCount))}, newKey(random.IntN(keyCount))
				if models[user] == nil {
					models[user] = make(map[string]modelRecord)
				}
				switch choice := random.IntN(200); {
				case choice < 100:
					var payload []byte
					if choice < 80 {
						payload = newPayload(step)
					}
					f.put(user, key, payload)
					models[user][string(key)] = modelRecord{index: f.partition.GetAppliedIndex(), payload: payload}
				case choice < 140:
					f.expectPayload(user, key, models[user][string(key)].payload)
				case choice < 188:
					f.expectScan(drawScan(random, user, key, f.partition.GetAppliedIndex()), models[user])
				case choice < 190:
					testutil.RequireNoError(t, f.engine.buildZoneMap(t.Context(), user, nil))
				case choice < 195:
					testutil.RequireNoError(t, f.engine.Flush())
				case choice < 199:
					f.reclaim()
				default:
					f.reopenEngine()
				}
			}
		})
	}
}

func drawScan(random *rand.Rand, user wire.StorageID, key []byte, appliedIndex uint64) storageapi.Scan {
	scan := storageapi.Scan{User: user, Prefix: key[:14+random.IntN(3)], Limit: 1 + random.IntN(20)}
	if random.IntN(2) == 0 {
		scan.After = newKey(random.IntN(40))
	}
	if random.IntN(2) == 0 {
		scan.Since.Index = appliedIndex - random.Uint64N(min(appliedIndex+1, 100))
	}
	return scan
}
