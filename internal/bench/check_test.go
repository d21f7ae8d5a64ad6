package bench

import (
	"io"
	"net/http"
	"testing"

	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

func TestOnlyAnErasureMayTruncateADownload(t *testing.T) {
	const liveUser, erasedUser = 0, 1
	for name, test := range map[string]struct {
		user       uint32
		status     int
		hadReceipt bool
		expected   report.Outcome
	}{
		"erased during the download": {erasedUser, http.StatusOK, false, report.Erased},
		"live user":                  {liveUser, http.StatusOK, false, report.Failed},
		"no status line":             {erasedUser, 0, false, report.Failed},
		"begun after the receipt":    {erasedUser, http.StatusOK, true, report.Failed},
	} {
		r, op := &run{population: model.NewPopulation([]bool{erasedUser: true})}, new(operation)
		op.Kind, op.object.User, op.hadReceipt = report.PhotoRead, test.user, test.hadReceipt
		r.finishOperation(op, httpconn.Response{StatusCode: test.status}, io.ErrUnexpectedEOF)
		if op.Outcome != test.expected {
			t.Errorf("%s: outcome = %v, expected %v", name, op.Outcome, test.expected)
		}
	}
}
