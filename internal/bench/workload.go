package bench

import (
	"fmt"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/bench/model"
)

// Workload describes the requests. Rates are per second, over all shards.
type Workload struct {
	UserCount    int
	Distribution string
	ZipfExponent float64
	// SessionCount, unless zero, applies Distribution to that many users at a time,
	// each for about SessionDuration.
	SessionCount    int
	SessionDuration time.Duration
	// BackgroundFraction of the requests come from uniformly drawn users.
	BackgroundFraction float64
	// MaxUserRate caps the mean rate of one user in an open loop. Zero means no cap.
	MaxUserRate float64
	// BurstFraction raises every rate for half a second in ten.
	BurstFraction float64

	NoteSizes, PhotoSizes model.Sizes
	// These are fractions of the requests for notes. The rest are writes.
	ReadFraction, ListFraction, DeleteFraction float64
	// OverwriteFraction is a fraction of the writes, and RangeFraction of the reads.
	OverwriteFraction, RangeFraction float64
	ListingPageSize                  int
	// PreloadCount objects are written for each user first; at least 1 with reads.
	PreloadCount int

	ErasureRate, PhotoRate, PhotoReadRate, SignupRate, ListRate float64
	// WaveDelay, unless zero, starts the wave that long into the measurement
	// instead of with the warm-up. WaveDuration, unless zero, limits its length.
	WaveDelay, WaveDuration time.Duration
	// ErasureBatchCount, unless zero, is the number of users in each request of the wave.
	ErasureBatchCount int

	// PhotoLifetime and MaxTotalNoteBytes, unless zero, bound the stored bytes: older
	// photos are deleted, and further writes are overwrites.
	PhotoLifetime     time.Duration
	MaxTotalNoteBytes int64
}

// NewStandardWorkload returns writes of 1 KiB during an erasure wave.
func NewStandardWorkload() Workload {
	return Workload{
		UserCount: 1_000_000, Distribution: DistributionZipf, ZipfExponent: 0.99, SessionDuration: 30 * time.Second,
		NoteSizes: model.Sizes{MinBytes: 1 << 10, MaxBytes: 1 << 10}, PhotoSizes: model.Sizes{MinBytes: 2 << 20, MaxBytes: 2 << 20},
		OverwriteFraction: 0.8, ListingPageSize: 1000, ErasureRate: 556,
	}
}

// NewAppWorkload returns the traffic of a photo-and-notes app during an erasure wave.
func NewAppWorkload() Workload {
	w := NewStandardWorkload()
	w.ZipfExponent, w.SessionCount, w.BackgroundFraction, w.BurstFraction = 0.9, 20_000, 0.1, 0.5
	w.NoteSizes = model.Sizes{MinBytes: model.MinValueBytes, MaxBytes: 256 << 10, MedianBytes: 1 << 10, Sigma: 1}
	w.PhotoSizes = model.Sizes{MinBytes: 512 << 10, MaxBytes: 4 << 20}
	w.ReadFraction, w.ListFraction, w.DeleteFraction, w.OverwriteFraction = 0.45, 0.05, 0.02, 0.9
	w.PhotoRate, w.PhotoReadRate, w.SignupRate = 5, 50, 100
	return w
}

func formatSizes(sizes model.Sizes) string {
	switch {
	case sizes.MedianBytes > 0:
		return fmt.Sprintf("median %d B with sigma %g up to %d B", sizes.MedianBytes, sizes.Sigma, sizes.MaxBytes)
	case sizes.MinBytes < sizes.MaxBytes:
		return fmt.Sprintf("%d to %d B", sizes.MinBytes, sizes.MaxBytes)
	}
	return fmt.Sprintf("%d B", sizes.MaxBytes)
}

// formatDescription lists the parameters that are not zero.
func (w Workload) formatDescription() string {
	parts := []string{fmt.Sprintf("%d users", w.UserCount), w.Distribution, formatSizes(w.NoteSizes)}
	addPart := func(value float64, unit string) {
		if value > 0 {
			parts = append(parts, fmt.Sprintf("%.6g%s", value, unit))
		}
	}
	if w.Distribution == DistributionZipf {
		addPart(w.ZipfExponent, " as the exponent")
	}
	addPart(float64(w.SessionCount), " sessions of "+w.SessionDuration.String())
	addPart(100*w.BackgroundFraction, "% from other users")
	addPart(100*w.BurstFraction, "% more in bursts")
	addPart(w.MaxUserRate, "/s per user at most")
	if w.ReadFraction < 1 {
		addPart(100*w.OverwriteFraction, "% overwrites")
	}
	addPart(100*w.ReadFraction, "% reads")
	addPart(100*w.ListFraction, fmt.Sprintf("%% listings of %d keys at most", w.ListingPageSize))
	addPart(100*w.DeleteFraction, "% deletes")
	addPart(100*w.RangeFraction, "% of reads with a range")
	addPart(w.ErasureRate, " erasures/s")
	addPart(float64(w.ErasureBatchCount), " users in each erasure request")
	addPart(w.WaveDelay.Seconds(), " s before the wave")
	addPart(w.WaveDuration.Seconds(), " s of wave")
	addPart(w.PhotoRate, " photos/s of "+formatSizes(w.PhotoSizes))
	addPart(w.PhotoReadRate, " photo reads/s")
	addPart(w.PhotoLifetime.Seconds(), " s until a photo is deleted")
	addPart(float64(w.MaxTotalNoteBytes)/1e9, " GB of notes at most")
	addPart(w.SignupRate, " sign-ups/s")
	addPart(w.ListRate, " listings/s")
	return strings.Join(parts, ", ")
}
