package model

import (
	"math"
	"math/rand/v2"
	"slices"
)

// minHeadRanks is the number of ranks whose weights are tabulated. Beyond it an
// integral approximates their sum to better than one part in a million.
const minHeadRanks = 1024

// DistributionConfig holds the parameters of NewDistribution.
type DistributionConfig struct {
	// UserCount counts the users of all shards.
	UserCount int
	// Exponent s gives global rank r the weight (r+1)^-s. It is in [0, 1).
	Exponent float64
	// MaxShare caps one user's expected share of all requests. Zero means no cap.
	MaxShare float64
	// The shard owns the global ranks that equal ShardIndex modulo ShardCount.
	ShardIndex, ShardCount int
}

// Distribution samples the popularity ranks of one shard. The shards together
// reproduce the global distribution if each sends its Share of the requests.
type Distribution struct {
	// Share is the fraction of all requests that belongs to this shard.
	Share float64

	config DistributionConfig
	// headSums are the cumulative weights of the shard's tabulated ranks.
	headSums              []float64
	tailStart, tailWeight float64
}

// CountShardUsers returns how many of userCount users the shard owns.
func CountShardUsers(userCount, shardIndex, shardCount int) int {
	return (userCount - shardIndex + shardCount - 1) / shardCount
}

// NewDistribution requires config.UserCount >= config.ShardCount.
func NewDistribution(config DistributionConfig) *Distribution {
	d := &Distribution{config: config}
	headCount := minHeadRanks
	if config.MaxShare > 0 {
		headCount += int(min(1/config.MaxShare, float64(config.UserCount)))
	}
	headCount = min((headCount/config.ShardCount+1)*config.ShardCount, config.UserCount)
	d.tailStart = d.integrateWeights(headCount)
	globalTailWeight := d.integrateWeights(config.UserCount) - d.tailStart
	d.tailWeight = globalTailWeight / float64(config.ShardCount)

	weights, totalWeight := make([]float64, headCount), globalTailWeight
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -config.Exponent)
		totalWeight += weights[rank]
	}
	if config.MaxShare > 0 {
		totalWeight = capWeights(weights, totalWeight, config.MaxShare)
	}
	sum := 0.0
	for rank := config.ShardIndex; rank < headCount; rank += config.ShardCount {
		sum += weights[rank]
		d.headSums = append(d.headSums, sum)
	}
	d.Share = (sum + d.tailWeight) / totalWeight
	return d
}

// capWeights lowers the first of the descending weights until none exceeds
// maxShare of the total, and returns the new total.
func capWeights(weights []float64, totalWeight, maxShare float64) float64 {
	cappedCount, uncappedWeight, limit := 0, totalWeight, maxShare*totalWeight
	for cappedCount < len(weights)-1 && weights[cappedCount] > limit {
		uncappedWeight -= weights[cappedCount]
		cappedCount++
		limit = maxShare * uncappedWeight / (1 - maxShare*float64(cappedCount))
	}
	// With too few users for maxShare, the result is the uniform distribution.
	limit = max(limit, weights[cappedCount])
	for rank := range cappedCount {
		weights[rank] = limit
	}
	return uncappedWeight + limit*float64(cappedCount)
}

// integrateWeights is the antiderivative of the weights at the lower edge of rank.
func (d *Distribution) integrateWeights(rank int) float64 {
	power := 1 - d.config.Exponent
	return math.Pow(float64(rank)+0.5, power) / power
}

// SampleRank returns a rank within the shard; 0 is its most popular user.
func (d *Distribution) SampleRank() int {
	headWeight := d.headSums[len(d.headSums)-1]
	target := rand.Float64() * (headWeight + d.tailWeight)
	if target <= headWeight {
		rank, _ := slices.BinarySearch(d.headSums, target)
		return rank
	}
	power := 1 - d.config.Exponent
	integral := d.tailStart + (target-headWeight)*float64(d.config.ShardCount)
	globalRank := int(math.Pow(integral*power, 1/power) - 0.5)
	return min(globalRank/d.config.ShardCount, CountShardUsers(d.config.UserCount, d.config.ShardIndex, d.config.ShardCount)-1)
}
