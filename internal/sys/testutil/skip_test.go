package testutil

import "testing"

// outcomeRecorder records the calls that would end a test.
type outcomeRecorder struct {
	testing.TB
	outcomes []string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcomes = append(r.outcomes, "failed") }
func (r *outcomeRecorder) Skip(...any)           { r.outcomes = append(r.outcomes, "skipped") }

func TestSkipFailsOnlyInCI(t *testing.T) {
	for value, expected := range map[string]string{"": "skipped", "1": "failed"} {
		t.Setenv(forbidSkipsVariable, value)
		recorder := &outcomeRecorder{TB: t}
		SkipOutsideCI(recorder, "no %s", "program")
		if recorder.outcomes[0] != expected {
			t.Errorf("outcomes with %s=%q are %v, expected %s first", forbidSkipsVariable, value, recorder.outcomes, expected)
		}
	}
}
