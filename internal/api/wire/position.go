package wire

// OutdatedPositionError refuses a request that would undo a change which its client had not seen.
// It matches ErrConflict, and errors.AsType recognizes it across an RPC. It needs ClusterVersion5.
type OutdatedPositionError struct {
	// Position is that of the refusal, so it follows every conflicting change. It is never 0.
	Position uint64
}

func (e *OutdatedPositionError) Error() string {
	return "a conflicting change follows the request's log position, or the request has none and its client's clock is ahead; nothing was changed"
}

func (e *OutdatedPositionError) Unwrap() error { return ErrConflict }

// SeenPosition is a position of the log that applies a request, which the client learned before it
// sent the request. Every change that is requested later has a higher one, whatever the clocks say.
// Position 0 precedes every change, so a client needs no read to name it.
type SeenPosition struct {
	HasPosition bool   `json:"has_position,omitempty"`
	Position    uint64 `json:"position,omitempty"`
}

// CheckChange fails with an *OutdatedPositionError if a conflicting change at changePosition follows s.
func (s SeenPosition) CheckChange(changePosition, currentPosition uint64) error {
	if s.HasPosition && changePosition > s.Position {
		return &OutdatedPositionError{Position: currentPosition}
	}
	return nil
}
