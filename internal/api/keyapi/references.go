package keyapi

import (
	"encoding/base64"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// The text of a reference is erased with its user, but the buffers of TLS, the transport and encoding/json are never
// zeroed. So from wire.ClusterVersion6 on, a reference crosses an RPC only under a cipher of a keymem.Exchange.

// MethodOpenExchange returns a key for SealedCall.LeaderKey, which the leader keeps for a minute.
const MethodOpenExchange = wire.KeyMethodBase + 80

// SealedMethods has, for each method whose messages can hold references, one that takes a SealedCall and returns a SealedReply.
var SealedMethods = map[wire.Method]wire.Method{
	MethodSubmitErasures: MethodOpenExchange + 1,
	MethodCancelErasures: MethodOpenExchange + 2,
	MethodChangeHolds:    MethodOpenExchange + 3,
	MethodGetSchedules:   MethodOpenExchange + 4,
	MethodListSchedules:  MethodOpenExchange + 5,
	MethodListEvents:     MethodOpenExchange + 6,
}

// SealedCall is a request that has gone through SealReferences, with the cipher that its two keys agree on.
type SealedCall[Request any] struct {
	Request   Request                   `json:"request"`
	ClientKey keymem.EphemeralPublicKey `json:"client_key"`
	LeaderKey keymem.EphemeralPublicKey `json:"leader_key"`
}

// SealedReply is a reply that has gone through SealReferences, with the cipher of its call.
type SealedReply[Reply any] struct {
	Reply Reply `json:"reply"`
	// IsKeyUnknown means that the node lacks SealedCall.LeaderKey, and has done nothing.
	IsKeyUnknown bool `json:"key_unknown,omitempty"`
}

// listReferences returns the reference fields of the request or reply that message points to.
func listReferences(message any) (fields []*string) {
	switch message := message.(type) {
	case *ErasureSubmission:
		return []*string{&message.Reference}
	case *HoldChange:
		return []*string{&message.Reference}
	case *Cancellation:
		if message.RequestReference != nil {
			message.RequestReference = new(*message.RequestReference) // The caller's copy of the request shares the pointer.
			fields = append(fields, message.RequestReference)
		}
		return append(fields, &message.Reference)
	case *adminapi.EventsResponse:
		for index := range message.Events {
			fields = append(fields, &message.Events[index].Reference)
		}
	case *SchedulePage:
		for index := range message.Schedules {
			fields = message.Schedules[index].appendReferences(fields)
		}
	}
	return fields
}

func (s *Schedule) appendReferences(fields []*string) []*string {
	for _, requests := range [][]adminapi.ScheduledRequest{s.Requests, s.PastRequests, s.CancelledRequests} {
		for index := range requests {
			fields = append(fields, &requests[index].Reference)
		}
	}
	for index := range s.Holds {
		fields = append(fields, &s.Holds[index].Reference)
	}
	return fields
}

// SealReferences replaces each reference of message that is not empty with its ciphertext in base64.
func SealReferences(cipher *keymem.Cipher, message any) {
	for _, field := range listReferences(message) {
		if *field == "" {
			continue
		}
		nonce := keymem.GenerateNonce()
		sealed := append(make([]byte, 0, len(nonce)+len(*field)+tagBytes), nonce[:]...)
		keymem.Protect(func() { sealed = cipher.Seal(sealed, nonce[:], wipe.AliasBytes(*field), nil) })
		*field = base64.StdEncoding.EncodeToString(sealed)
	}
}

const tagBytes = 16

// OpenReferences undoes SealReferences. The collector zeroes the texts once they are unreachable.
func OpenReferences(cipher *keymem.Cipher, message any) error {
	for _, field := range listReferences(message) {
		if *field == "" {
			continue
		}
		sealed, err := base64.StdEncoding.DecodeString(*field)
		if err == nil {
			*field, err = OpenReference(cipher, sealed, nil)
		}
		if err != nil {
			return fmt.Errorf("open a reference of an RPC: %w", wire.ErrCorrupt)
		}
	}
	return nil
}

// OpenReference decrypts a nonce and the ciphertext after it, into memory that the collector zeroes.
func OpenReference(cipher *keymem.Cipher, sealed, additionalData []byte) (text string, err error) {
	if len(sealed) < keymem.NonceSize {
		return "", keymem.ErrAuthentication
	}
	keymem.Protect(func() {
		var plaintext []byte
		plaintext, err = cipher.Open(nil, sealed[:keymem.NonceSize], sealed[keymem.NonceSize:], additionalData)
		text = wipe.AliasString(plaintext)
	})
	return text, err
}
