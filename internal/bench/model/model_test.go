package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func listAllowedVersions(objects *Objects, object Object) []Version {
	var snapshot ReadSnapshot
	objects.BeginRead(object, &snapshot)
	var allowed []Version
	for version := range snapshot.Latest + 2 {
		if objects.EndRead(object, snapshot, version) {
			allowed = append(allowed, version)
		}
	}
	return allowed
}

func TestAllowedVersions(t *testing.T) {
	// In a history, b begins the next write; aN acknowledges, uN loses the answer to, and rN reads version N.
	for name, test := range map[string]struct {
		history  []string
		expected []Version
	}{
		"write in flight":           {[]string{"b"}, []Version{0, 1}},
		"sequential writes":         {[]string{"b", "a1", "b", "a2"}, []Version{2}},
		"overlapping writes":        {[]string{"b", "b", "a2", "a1"}, []Version{1, 2}},
		"slow write spans two":      {[]string{"b", "b", "a2", "b", "a3", "a1"}, []Version{1, 3}},
		"unknown outcome stays":     {[]string{"b", "u1", "b", "a2", "b", "a3"}, []Version{1, 3}},
		"unknown first write":       {[]string{"b", "u1"}, []Version{0, 1}},
		"read supersedes old value": {[]string{"b", "a1", "b", "r2"}, []Version{2}},
	} {
		objects := NewObjects(1)
		for _, event := range test.history {
			version := Version(event[len(event)-1] - '0')
			switch event[0] {
			case 'b':
				objects.BeginWrite(0, Note, false)
			case 'r':
				objects.EndRead(Object{}, ReadSnapshot{}, version)
			default:
				objects.EndWrite(Object{}, version, event[0] == 'a')
			}
		}
		if actual := listAllowedVersions(objects, Object{}); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: allowed versions = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLinearizableRegisterIsAlwaysAccepted(t *testing.T) {
	for seed := range uint64(500) {
		random, objects, stored := rand.New(rand.NewPCG(seed, 0)), NewObjects(1), Absent
		var pendingSteps [][]func()
		for range 300 {
			switch choice := random.IntN(7); {
			case choice == 0:
				object, version := objects.BeginWrite(0, Note, false)
				isAcknowledged := random.IntN(4) > 0
				steps := []func(){func() { stored = version }, func() { objects.EndWrite(object, version, isAcknowledged) }}
				if !isAcknowledged {
					slices.Reverse(steps)
				}
				pendingSteps = append(pendingSteps, steps)
			case choice == 1:
				var snapshot ReadSnapshot
				var observed Version
				objects.BeginRead(Object{}, &snapshot)
				pendingSteps = append(pendingSteps, []func(){func() { observed = stored }, func() {
					if !objects.EndRead(Object{}, snapshot, observed) {
						t.Fatalf("seed %d: version %d was rejected at snapshot %+v", seed, observed, snapshot)
					}
				}})
			case len(pendingSteps) > 0:
				index := random.IntN(len(pendingSteps))
				pendingSteps[index][0]()
				if pendingSteps[index] = pendingSteps[index][1:]; len(pendingSteps[index]) == 0 {
					pendingSteps = slices.Delete(pendingSteps, index, index+1)
				}
			}
		}
	}
}

func TestSampleObjectsReturnsItsCount(t *testing.T) {
	objects := NewObjects(7)
	for index := range uint32(100) {
		objects.BeginWrite(index%7, Class(index%2), true)
	}
	for _, limit := range []int{0, 1, 33, 100, 1000} {
		sample, count := objects.SampleObjects(limit)
		if actual := len(slices.Collect(sample)); actual != count || count != min(limit, 100) {
			t.Errorf("limit %d: %d objects with count %d", limit, actual, count)
		}
	}
}

func TestValuesIdentifyObjectAndVersion(t *testing.T) {
	values, object := NewValues(ValuesConfig{NoteSizes: Sizes{MinBytes: 100, MaxBytes: 64 << 10}, ShardCount: 1}), Object{User: 3, Index: 9}
	value := values.AppendValue(nil, object, 5)
	for _, offset := range []int{0, MinValueBytes, 50} {
		if version, found := values.FindVersion(object, 8, offset, value[offset:]); !found || version != 5 {
			t.Errorf("offset %d: version = %d, found = %t", offset, version, found)
		}
		if _, found := values.FindVersion(Object{User: 4, Index: 9}, 8, offset, value[offset:]); found {
			t.Errorf("offset %d: another user's value was accepted", offset)
		}
		if _, found := values.FindVersion(object, 4, offset, value[offset:]); found {
			t.Errorf("offset %d: a future version was accepted", offset)
		}
	}
}

func TestShardsReproduceDistribution(t *testing.T) {
	const userCount, sampleCount = 100_003, 1_000_000
	for _, config := range []DistributionConfig{{Exponent: 0.99, ShardCount: 1}, {Exponent: 0.99, ShardCount: 7}, {ShardCount: 3}} {
		config.UserCount = userCount
		frequencies, weights, totalWeight := make([]float64, userCount), make([]float64, userCount), 0.0
		for config.ShardIndex = range config.ShardCount {
			distribution := NewDistribution(config)
			for range int(distribution.Share * sampleCount) {
				frequencies[distribution.SampleRank()*config.ShardCount+config.ShardIndex] += 1.0 / sampleCount
			}
		}
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -config.Exponent)
			totalWeight += weights[rank]
		}
		difference := 0.0
		for rank := range weights {
			// 0.005 is ten standard deviations of the cumulative frequency.
			if difference += frequencies[rank] - weights[rank]/totalWeight; math.Abs(difference) > 0.005 {
				t.Fatalf("%+v: cumulative frequency differs by %f at rank %d", config, difference, rank)
			}
		}
	}
}

func TestMaxShareCapsTopUser(t *testing.T) {
	for userCount, expectedShare := range map[int]float64{40_000_000: 0.0025, 1000: 0.0025, 400: 0.0025, 10: 0.1, 1: 1} {
		d := NewDistribution(DistributionConfig{UserCount: userCount, Exponent: 0.99, MaxShare: 0.0025, ShardCount: 1})
		share := d.headSums[0] / (d.headSums[len(d.headSums)-1] + d.tailWeight)
		if !(math.Abs(share-expectedShare) < 1e-9 && math.Abs(d.Share-1) < 1e-9) {
			t.Errorf("%d users: top share = %f, expected %f; shard share = %f", userCount, share, expectedShare, d.Share)
		}
	}
}

func TestPopulationRanksEveryLiveUserAndNoErasedOne(t *testing.T) {
	isErased := make([]bool, 200)
	isErased[0] = true
	population := NewPopulation(isErased)
	var erasing []uint32
	for user, found := population.BeginErasure(1); found; user, found = population.BeginErasure(1) {
		if erasing = append(erasing, user); len(erasing) > 5 {
			population.EndErasure(erasing[0])
			erasing = erasing[1:]
		}
		countByState := map[UserState]int{}
		for rank := range int(population.rankCount.Load()) {
			countByState[population.GetState(population.SampleUser(func() int { return rank }))]++
		}
		if countByState[ReceiptIssued] > 0 || countByState[Live] != population.CountLiveUsers() {
			t.Fatalf("ranked users by state = %v, expected %d live and none with a receipt", countByState, population.CountLiveUsers())
		}
	}
	if population.CountLiveUsers() != 1 || population.GetState(1) != Live {
		t.Errorf("%d users are live, expected only the most popular", population.CountLiveUsers())
	}
}
