package pki

import (
	"errors"
	"reflect"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func newTestAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority(wire.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func TestParseToken(t *testing.T) {
	token := newTestAuthority(t).NewBootstrapToken(wire.ClusterSettings{PartitionCount: 16})
	encoded, err := token.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{encoded, "\ufeff" + encoded + "\r\n", encoded[:80] + "\n" + encoded[80:]} {
		if parsed, err := ParseToken(text); err != nil || !reflect.DeepEqual(parsed, token) {
			t.Errorf("ParseToken(%q) = %v, %v", text, parsed, err)
		}
	}
	for index := range len(encoded) {
		altered := []byte(encoded)
		altered[index] ^= 1
		for _, text := range []string{encoded[:index], string(altered)} {
			if _, err := ParseToken(text); !errors.Is(err, wire.ErrInvalid) {
				t.Fatalf("token damaged at byte %d: error = %v, expected ErrInvalid", index, err)
			}
		}
	}
}
