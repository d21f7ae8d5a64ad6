package history

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

// writeOrderSearch decides linearizability like porcupine, but branches only on
// writes. A read changes no state, so ordering it as soon as its reply is possible
// excludes no linearization. Porcupine tries every subset of concurrent reads.
type writeOrderSearch struct {
	intervals []porcupine.Operation
	// visited holds the states that were reached with each set of ordered intervals.
	visited map[string][]objects
}

func searchWriteOrders(intervals []porcupine.Operation) bool {
	search := writeOrderSearch{intervals, map[string][]objects{}}
	return search.extendOrder(make([]byte, len(intervals)), objects{})
}

// extendOrder reports whether the intervals whose byte in isOrdered is zero can
// follow state. It modifies isOrdered.
func (s writeOrderSearch) extendOrder(isOrdered []byte, state objects) bool {
	candidates := s.orderReads(isOrdered, state)
	key := string(isOrdered)
	if slices.ContainsFunc(s.visited[key], state.isEqual) {
		return false
	}
	s.visited[key] = append(s.visited[key], state)
	return len(candidates) == 0 || slices.ContainsFunc(candidates, func(index int) bool {
		isPossible, next := state.applyOperation(s.intervals[index].Input.(*Operation))
		extended := slices.Clone(isOrdered)
		extended[index] = 1
		return isPossible && s.extendOrder(extended, next)
	})
}

// orderReads marks every read that can come next in state, and returns the
// remaining candidates.
func (s writeOrderSearch) orderReads(isOrdered []byte, state objects) (candidates []int) {
	for hasProgressed := true; hasProgressed; {
		candidates, hasProgressed = s.listCandidates(isOrdered), false
		for _, index := range candidates {
			if operation := s.intervals[index].Input.(*Operation); !operation.IsWrite() && state.allowsRead(operation) {
				isOrdered[index], hasProgressed = 1, true
			}
		}
	}
	return candidates
}

// listCandidates returns the unordered intervals that no unordered interval precedes.
func (s writeOrderSearch) listCandidates(isOrdered []byte) (candidates []int) {
	firstReturn := int64(never)
	for index, interval := range s.intervals {
		if isOrdered[index] == 0 {
			candidates, firstReturn = append(candidates, index), min(firstReturn, interval.Return)
		}
	}
	return slices.DeleteFunc(candidates, func(index int) bool { return s.intervals[index].Call > firstReturn })
}
