package wire

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestInitialRangesMatchThePartitionsOfClusterVersion1(t *testing.T) {
	for _, partitionCount := range []int{1, 2, 3, 16, 17, 3200} {
		var ranges []Range
		for partition := range PartitionID(partitionCount) {
			initial := GetInitialRange(partition, partitionCount)
			var last StorageID
			binary.BigEndian.PutUint64(last[:], binary.BigEndian.Uint64(initial.End[:])-1)
			last[15] = 0xff
			if initial.Start.Partition(partitionCount) != partition || last.Partition(partitionCount) != partition || !initial.Contains(last) {
				t.Fatalf("partition %d of %d has range %s", partition, partitionCount, initial)
			}
			ranges = append(ranges, initial)
		}
		if gaps := (Range{}).ListGaps(ranges); len(gaps) > 0 {
			t.Errorf("%d partitions leave gaps %v", partitionCount, gaps)
		}
	}
}

func TestRangeOperationsAgreeWithContains(t *testing.T) {
	const idCount = 8
	random := rand.New(rand.NewPCG(1, 2))
	drawRange := func() Range {
		start := random.IntN(idCount)
		return Range{Start: StorageID{byte(start)}, End: StorageID{byte((start + 1 + random.IntN(idCount-start)) % idCount)}}
	}
	for range 2000 {
		a, b, c := drawRange(), drawRange(), drawRange()
		gaps, overlaps, covers := a.ListGaps([]Range{b, c}), false, true
		for first := range byte(idCount) {
			id := StorageID{first}
			overlaps, covers = overlaps || (a.Contains(id) && b.Contains(id)), covers && (a.Contains(id) || !b.Contains(id))
			if a.Overlaps(b) && a.Intersect(b).Contains(id) != (a.Contains(id) && b.Contains(id)) {
				t.Fatalf("%s.Intersect(%s) = %s", a, b, a.Intersect(b))
			}
			if slices.ContainsFunc(gaps, func(gap Range) bool { return gap.Contains(id) }) != (a.Contains(id) && !b.Contains(id) && !c.Contains(id)) {
				t.Fatalf("%s.ListGaps(%s, %s) = %v", a, b, c, gaps)
			}
		}
		var decoded Range
		if err := decoded.UnmarshalText([]byte(a.String())); err != nil || decoded != a || a.Overlaps(b) != overlaps || a.Covers(b) != covers {
			t.Fatalf("%s and %s: decoded %s (%v), Overlaps = %t, Covers = %t", a, b, decoded, err, a.Overlaps(b), a.Covers(b))
		}
	}
}

func TestMalformedRangesAreRefused(t *testing.T) {
	for _, text := range []string{"", "40", "4-8", "80-40", "40-40", "zz-", "000102030405060708090a0b0c0d0e0f10-"} {
		if err := new(Range).UnmarshalText([]byte(text)); !errors.Is(err, ErrInvalid) {
			t.Errorf("UnmarshalText(%q) = %v, expected ErrInvalid", text, err)
		}
	}
}
