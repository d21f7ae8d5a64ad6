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
	token := newTestAuthority(t).NewToken(wire.RoleStorage, wire.ClusterSettings{PartitionCount: 16})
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

func TestJoinSecretIsBoundToRoleAndCluster(t *testing.T) {
	authority := newTestAuthority(t)
	token := authority.NewToken(wire.RoleStorage, wire.ClusterSettings{})
	if err := authority.CheckJoinSecret(wire.RoleStorage, token.Secret); err != nil {
		t.Error(err)
	}
	_, authorityErr := token.Authority()
	for name, err := range map[string]error{
		"gateway role":  authority.CheckJoinSecret(wire.RoleGateway, token.Secret),
		"key role":      authority.CheckJoinSecret(wire.RoleKey, token.Secret),
		"other cluster": newTestAuthority(t).CheckJoinSecret(wire.RoleStorage, token.Secret),
		"authority":     authorityErr,
	} {
		if !errors.Is(err, wire.ErrDenied) {
			t.Errorf("%s: error = %v, expected ErrDenied", name, err)
		}
	}
}
