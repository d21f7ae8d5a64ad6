package archive

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func TestRecoveryMayLoseOnlyCommandsThatNeverWaitForTheArchive(t *testing.T) {
	limitedToken := pki.TokenRecord{MaxUses: 1}
	view := &state.View{Control: &state.Control{}}
	view.Archive.OriginSequence, view.Credentials.Tokens = 7, []pki.TokenRecord{limitedToken}
	for name, test := range map[string]struct {
		command  state.Command
		expected bool
	}{
		"enrollment":                      {&state.EnrollNode{TokenID: "unlimited"}, true},
		"enrollment with a limited token": {&state.EnrollNode{TokenID: limitedToken.GetID()}, false},
		"record of the origin":            {&state.RecordArchive{Sequence: 7}, true},
		"record beyond the origin":        {&state.RecordArchive{Sequence: 8}, false},
		"new token":                       {&state.ApplyOnce{Command: &state.CreateToken{}}, true},
		"revocation":                      {&state.ApplyOnce{Command: &state.RevokeToken{}}, false},
		"removal":                         {&state.RemoveNodes{}, false},
	} {
		// The recovered state has the first command, which therefore does not count.
		body := wire.AppendBytes(wire.AppendBytes(nil, state.Encode(&state.RemoveNodes{})), state.Encode(test.command))
		if actual := mayLoseCommands(body, 1, view); actual != test.expected {
			t.Errorf("%s: mayLoseCommands = %t, expected %t", name, actual, test.expected)
		}
	}
}
