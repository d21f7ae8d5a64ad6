package migration

import (
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
)

func TestRefusedUsersDoNotStopARun(t *testing.T) {
	for _, refusal := range []error{errEarlierRelease, &client.Error{Code: adminapi.CodeMigrationRefused}} {
		m := &migration{
			config: Config{ReportProblem: func(string, error) {}, ReportProgress: func(Result) {}},
			stop:   func(err error) { t.Errorf("the run stopped: %v", err) },
		}
		for range maxConsecutiveFailureCount {
			m.recordOutcome(t.Context(), "users/halina/", refusal)
		}
	}
}
