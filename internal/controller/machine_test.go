package controller

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

func TestCommandWithUnknownFieldIsRefused(t *testing.T) {
	for _, encoded := range []string{
		`{"version":1,"set_preferred_zone":"a","added_later":true}`,
		`{"version":1,"finish_job":{"added_later":true}}`,
	} {
		m := &machine{topology: topology.NewState(1)}
		err := m.Apply([]multiraft.Entry{{Index: 2, Data: []byte(encoded)}})
		if err == nil || !strings.Contains(err.Error(), "added_later") || m.appliedIndex != 0 {
			t.Errorf("%s: error = %v at applied index %d, expected a refusal that names the field", encoded, err, m.appliedIndex)
		}
	}
}
