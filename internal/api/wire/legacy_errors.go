package wire

import (
	"strconv"
	"strings"
)

// Release 0.5.0 recognizes an OutOfOrderError by these parts of its text, and sends nothing else that marks one.
const (
	legacyOutOfOrderText = "a later change came first, or the client's clock is behind; nothing was changed, " +
		"so sign and send the request again: stale state"
	legacySigningTimeLabel = "; minimum signing time "
)

// decodeLegacyStaleError returns the class of an ErrStale that arrived without a detail.
func decodeLegacyStaleError(message string) error {
	_, suffix, isOutOfOrder := strings.Cut(message, legacyOutOfOrderText)
	if !isOutOfOrder {
		return ErrStale
	}
	digits, _, _ := strings.Cut(strings.TrimPrefix(suffix, legacySigningTimeLabel), " ")
	seconds, _ := strconv.ParseInt(digits, 10, 64) // The controller names no time.
	return &OutOfOrderError{MinSigningTime: seconds}
}
