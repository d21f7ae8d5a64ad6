package wire

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxRequestAge bounds the time from a gateway's receipt of a request to its proposal.
	MaxRequestAge = 2 * MaxClockOffset
	// RequestRetention is how long replicated state keeps the outcome of a request. It exceeds
	// MaxRequestAge plus the time for which any gateway accepts the signature of an attempt, so a
	// late copy finds that outcome or is refused for its age.
	RequestRetention = 3 * time.Hour
)

// RequestID is the same in every copy of one administrative request.
type RequestID [16]byte

func (id RequestID) String() string { return hex.EncodeToString(id[:]) }

// RequestIdentity lets the key service and the controller apply a request at most once, never
// after a later one that it would undo, and only while its access key is valid. It needs ClusterVersion4.
type RequestIdentity struct {
	ID          RequestID
	AccessKeyID string
	RequestTime
	// ContentID is zero unless the client sent no idempotency key. Each of its attempts then has
	// another ID, and they share only this one.
	ContentID RequestID
	// SeenPosition needs ClusterVersion5.
	SeenPosition
}

// The flags of an encoded RequestIdentity, each of which announces a field.
const (
	identityHasContentID = 1 << iota
	identityHasPosition
)

// HasContentID reports whether ContentID is set.
func (i RequestIdentity) HasContentID() bool { return i.ContentID != RequestID{} }

// AppendTo appends the encoded identity to buffer.
func (i RequestIdentity) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(AppendString(append(buffer, i.ID[:]...), i.AccessKeyID), uint64(i.ReceivedAtMillis))
	buffer = append(AppendUvarint(buffer, uint64(i.SignedAtMillis)), 0)
	flagsIndex := len(buffer) - 1
	if i.HasContentID() {
		buffer[flagsIndex] |= identityHasContentID
		buffer = append(buffer, i.ContentID[:]...)
	}
	if i.HasPosition {
		buffer[flagsIndex] |= identityHasPosition
		buffer = AppendUvarint(buffer, i.Position)
	}
	return buffer
}

// RequestIdentity decodes the output of RequestIdentity.AppendTo.
func (d *Decoder) RequestIdentity() (identity RequestIdentity) {
	d.Fill(identity.ID[:])
	identity.AccessKeyID, identity.ReceivedAtMillis = d.Text(), int64(d.Uvarint())
	identity.SignedAtMillis = int64(d.Uvarint())
	flags := d.Flags(identityHasContentID | identityHasPosition)
	if flags&identityHasContentID != 0 {
		d.Fill(identity.ContentID[:])
	}
	if flags&identityHasPosition != 0 {
		identity.SeenPosition = SeenPosition{HasPosition: true, Position: d.Uvarint()}
	}
	return identity
}

// ErrSuperseded refuses an attempt without an idempotency key that arrives after the client's next one.
var ErrSuperseded = fmt.Errorf("an identical request with a later signature came first; repeat this one with an Idempotency-Key header: %w", ErrStale)

// CheckAge fails with ErrStale if the copy is older than MaxRequestAge at nowMillis.
func (i RequestIdentity) CheckAge(nowMillis int64) error {
	if age := time.Duration(nowMillis-i.ReceivedAtMillis) * time.Millisecond; age > MaxRequestAge {
		return fmt.Errorf("a gateway received the request %s ago, limit is %s: %w", age.Round(time.Second), MaxRequestAge, ErrStale)
	}
	return nil
}

type requestIdentityKey struct{}

// WithRequestIdentity returns a context that carries identity.
func WithRequestIdentity(ctx context.Context, identity RequestIdentity) context.Context {
	return context.WithValue(ctx, requestIdentityKey{}, identity)
}

// GetRequestIdentity returns the identity that ctx carries.
func GetRequestIdentity(ctx context.Context) (identity RequestIdentity, found bool) {
	identity, found = ctx.Value(requestIdentityKey{}).(RequestIdentity)
	return identity, found
}

// WithRequestStep derives the identity of one step of a request that commits several commands.
// It returns ctx if that carries no identity.
func WithRequestStep(ctx context.Context, stepName string) context.Context {
	identity, found := GetRequestIdentity(ctx)
	if !found {
		return ctx
	}
	digest := sha256.Sum256(append(identity.ID[:], stepName...))
	identity.ID, identity.ContentID = RequestID(digest[:]), RequestID{} // Only the first step can be superseded.
	return WithRequestIdentity(ctx, identity)
}

// IsFinalOutcome reports whether err is nil or a refusal that no client retries. The caller
// relies on such an outcome, so every later copy of the request must get it too.
func IsFinalOutcome(err error) bool {
	classes := []error{ErrInvalid, ErrConflict, ErrDenied, ErrQuota, ErrNotFound}
	return err == nil || !IsTransient(err) && slices.ContainsFunc(classes, func(class error) bool { return errors.Is(err, class) })
}

// Refusal is an error in the encoding of AppendError, or empty for success.
type Refusal []byte

// EncodeRefusal accepts a nil err.
func EncodeRefusal(err error) Refusal {
	if err == nil {
		return nil
	}
	return AppendError(nil, err)
}

// Err returns an error with the class and message of the encoded one.
func (r Refusal) Err() error {
	if len(r) == 0 {
		return nil
	}
	return NewDecoder(r).RemoteError()
}
