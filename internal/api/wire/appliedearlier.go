package wire

import "fmt"

// NewAppliedEarlierError replaces the refusal of an attempt of a request whose earlier attempt was applied.
// It is no final outcome, because a refusal tells the client that nothing changed.
func NewAppliedEarlierError(refusal error) error {
	return fmt.Errorf("an earlier attempt of this request was applied, and its answer cannot be repeated (%s): %w", refusal.Error(), ErrStale)
}
