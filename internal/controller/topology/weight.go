package topology

import "math"

const (
	// meanWeight is the weight of an average partition. Weights are coarse, so that
	// noise in the measurements changes few of them.
	meanWeight = 16
	// byteEmphasis makes an imbalance of bytes count as much as twice that of load.
	byteEmphasis = 4
)

// Weight is the share of a partition, or of a node, in the bytes and in the load.
type Weight struct{ Bytes, Load int }

func (w Weight) add(other Weight, factor int) Weight {
	return Weight{Bytes: w.Bytes + factor*other.Bytes, Load: w.Load + factor*other.Load}
}

// project averages the bytes and the load of w in the proportion in which direction has them.
func (w Weight) project(direction Weight) int {
	return (byteEmphasis*direction.Bytes*w.Bytes + direction.Load*w.Load) / (byteEmphasis*direction.Bytes + direction.Load)
}

// getMean projects w on an average partition.
func (w Weight) getMean() int { return w.project(Weight{Bytes: 1, Load: 1}) }

func convertShare(share float64, partitionCount int) int {
	return max(int(math.Round(share*float64(partitionCount)*meanWeight)), 1)
}
