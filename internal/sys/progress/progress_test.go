package progress

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestReportRestartsEveryStallTimeout(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		outer, cancelOuter := WithStallTimeout(t.Context(), 2*time.Second)
		defer cancelOuter()
		inner, cancelInner := WithStallTimeout(outer, 3*time.Second)
		defer cancelInner()
		start := time.Now()
		for range 5 {
			time.Sleep(time.Second)
			Report(inner)
		}
		if <-inner.Done(); time.Since(start) != 7*time.Second {
			t.Errorf("the context ended after %s, expected 7s", time.Since(start))
		}
	})
}
