package s3api_test

import (
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

// measureCPUTime returns the least CPU time of several runs of action, which other processes hardly affect.
func measureCPUTime(t *testing.T, action func()) time.Duration {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readClock := func() time.Duration {
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
			t.Fatal(err)
		}
		return time.Duration(now.Nano())
	}
	var durations []time.Duration
	for range 3 {
		// Some kernels advance this clock in steps of 10 ms.
		start, runCount := readClock(), time.Duration(0)
		for ; readClock()-start < 50*time.Millisecond; runCount++ {
			action()
		}
		durations = append(durations, (readClock()-start)/runCount)
	}
	return slices.Min(durations)
}

func TestWrongSignatureCostsTimeInProportionToItsSize(t *testing.T) {
	t.Parallel()
	handler := s3api.NewHandler(t.Context(), s3api.Config{Backend: s3apitest.NewBackend()})
	timestamp := time.Now().UTC().Format("20060102T150405Z")
	for version, formatQuery := range map[string]func(names []string) string{
		"version 4": func(names []string) string {
			return fmt.Sprintf("X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=%s/%s/r/s3/aws4_request&X-Amz-Date=%s&X-Amz-Expires=3600&X-Amz-Signature=0&X-Amz-SignedHeaders=host;%s",
				s3apitest.AccessKeyID, timestamp[:8], timestamp, strings.Join(names, ";"))
		},
		"version 2": func([]string) string { return "Expires=1&Signature=0&AWSAccessKeyId=" + s3apitest.AccessKeyID },
	} {
		measureTimePerField := func(fieldCount int) time.Duration {
			var names []string
			fields := []model.Field{{Name: "host", Value: "gateway"}}
			for index := range fieldCount {
				names = append(names, fmt.Sprintf("x-amz-%05d", index))
				fields = append(fields, model.Field{Name: names[index]})
			}
			target := "/user/note?" + formatQuery(names) + "&" + strings.Join(names, "&")
			return measureCPUTime(t, func() {
				var response httpserver.Response
				handler.ServeRequest(t.Context(), &httpserver.Request{Method: http.MethodGet, Target: target, Headers: fields, Control: fakeControl{}}, &response)
				reply{status: response.Status, body: string(response.Body)}.expectStatus(t, 403, "SignatureDoesNotMatch")
			}) / time.Duration(fieldCount)
		}
		if short, long := measureTimePerField(100), measureTimePerField(10_000); long > 10*short {
			t.Errorf("%s: a field costs %s among 100 and %s among 10,000, expected at most 10 times as much", version, short, long)
		}
	}
}
