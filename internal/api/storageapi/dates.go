package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// DateRange is an inclusive range of Unix times in seconds.
type DateRange struct{ First, Last int64 }

// Append encodes the range.
func (r DateRange) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(r.First)), uint64(r.Last))
}

// DecodeDateRange reads the output of DateRange.Append.
func DecodeDateRange(decoder *wire.Decoder) DateRange {
	return DateRange{First: int64(decoder.Uvarint()), Last: int64(decoder.Uvarint())}
}

// Join returns the smallest range that includes r and other. A zero range is empty.
func (r DateRange) Join(other DateRange) DateRange {
	if r.Last == 0 || other.Last == 0 {
		return DateRange{First: max(r.First, other.First), Last: max(r.Last, other.Last)}
	}
	return DateRange{First: min(r.First, other.First), Last: max(r.Last, other.Last)}
}

// DateHistory bounds the dates of a partition's deleted versions. A backup has no record of those versions, so it
// carries this to the partition that it fills. It is zero below wire.ClusterVersion5.
type DateHistory struct {
	// LastMillis is a Unix time in milliseconds. No deleted version had a date in a later second.
	LastMillis int64 `json:"last_millis"`
	// Unused, unless zero, is an earlier range in which none had a date.
	Unused DateRange `json:"unused"`
}

// Join returns a history that includes the dates of h and other.
func (h DateHistory) Join(other DateHistory) DateHistory {
	if other.LastMillis > h.LastMillis {
		h, other = other, h
	}
	shared := DateRange{First: max(h.Unused.First, other.Unused.First), Last: min(h.Unused.Last, other.Unused.Last)}
	h.Unused.First = max(h.Unused.First, other.LastMillis/1000+1)
	if shared.Last-shared.First > h.Unused.Last-h.Unused.First {
		h.Unused = shared
	}
	if h.Unused.Last < h.Unused.First {
		h.Unused = DateRange{}
	}
	return h
}
