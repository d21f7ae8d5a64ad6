package model

import "math"

// Sizes is a distribution of object sizes between MinBytes and MaxBytes. It is
// log-uniform unless MedianBytes is set.
type Sizes struct {
	MinBytes, MaxBytes int
	// MedianBytes and Sigma describe a log-normal distribution, which is clamped.
	MedianBytes int
	Sigma       float64
}

// getSize returns the size at the quantile that hash selects.
func (s Sizes) getSize(hash uint64) int {
	quantile := float64(hash) / math.MaxUint64
	size := float64(s.MinBytes)
	switch {
	case s.MedianBytes > 0:
		size = float64(s.MedianBytes) * math.Exp(s.Sigma*math.Sqrt2*math.Erfinv(2*quantile-1))
	case s.MinBytes < s.MaxBytes:
		size *= math.Pow(float64(s.MaxBytes)/size, quantile)
	}
	return int(min(max(size, float64(s.MinBytes)), float64(s.MaxBytes)))
}

// GetTypicalBytes returns a size that is near the mean or above it.
func (s Sizes) GetTypicalBytes() int {
	if s.MedianBytes > 0 {
		return min(int(float64(s.MedianBytes)*math.Exp(s.Sigma*s.Sigma/2)), s.MaxBytes)
	}
	return (s.MinBytes + s.MaxBytes) / 2
}
