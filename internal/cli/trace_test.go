package cli

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestFollowPrintsEachTraceOnceAcrossAnOutage(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const requestCount = 90
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*requestCount*time.Second)
		defer cancel()
		listTraces := func(_ context.Context, query client.TraceQuery) (list client.TraceList, _ error) {
			if elapsed := time.Since(start); elapsed > 10*time.Second && elapsed < time.Minute {
				return list, wire.ErrUnavailable
			}
			for index := range requestCount {
				endedAt := start.Add(time.Duration(index) * time.Second)
				if age := time.Since(endedAt); age >= 0 && (query.MaxAge == 0 || age <= query.MaxAge) {
					list.Traces = append(list.Traces, client.Trace{RequestID: endedAt.String()})
				}
			}
			return list, nil
		}
		var output, diagnostics bytes.Buffer
		err := tracePrinter{output: &output, diagnostics: &diagnostics}.followTraces(ctx, listTraces, client.TraceQuery{})
		if lineCount := strings.Count(output.String(), "\n"); err != nil || lineCount != requestCount || diagnostics.Len() == 0 {
			t.Errorf("%d lines, error = %v, diagnostics = %q, expected %d lines and warnings", lineCount, err, &diagnostics, requestCount)
		}
	})
}
