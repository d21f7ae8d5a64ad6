package wait

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestDelayDoublesUpToMaxDelay(t *testing.T) {
	backoff := Backoff{MinDelay: time.Second, MaxDelay: 5 * time.Second}
	for attemptIndex, expectedSeconds := range map[int]float64{0: 1, 1: 2, 2: 4, 3: 5, 40: 5, 64: 5, 1 << 30: 5} {
		if delay := backoff.GetDelay(attemptIndex); delay.Seconds() != expectedSeconds {
			t.Errorf("GetDelay(%d) = %v, expected %v s", attemptIndex, delay, expectedSeconds)
		}
	}
}

func TestJitterCoversItsRange(t *testing.T) {
	const toleranceSeconds = 0.1
	for jitter, expected := range map[Jitter]struct{ lower, upper float64 }{
		FullJitter: {0, 1}, EqualJitter: {0.5, 1}, CenteredJitter: {0.5, 1.5},
	} {
		backoff := Backoff{MinDelay: time.Second, MaxDelay: time.Second, Jitter: jitter}
		var delaySeconds []float64
		for attemptIndex := range 1000 {
			delaySeconds = append(delaySeconds, backoff.GetDelay(attemptIndex).Seconds())
		}
		lower, upper := slices.Min(delaySeconds), slices.Max(delaySeconds)
		isWithinRange := expected.lower <= lower && upper < expected.upper
		coversRange := lower < expected.lower+toleranceSeconds && upper > expected.upper-toleranceSeconds
		if !isWithinRange || !coversRange {
			t.Errorf("Jitter %d: delays range from %v s to %v s, expected %v", jitter, lower, upper, expected)
		}
	}
}

func TestBackoffSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := (Backoff{MinDelay: time.Hour, MaxDelay: time.Hour}).Sleep(ctx, 0); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected %v", err, context.Canceled)
	}
}

func TestNextDelayFollowsTheSchedule(t *testing.T) {
	backoff := Backoff{MinDelay: time.Second, MaxDelay: 5 * time.Second}
	var delay time.Duration
	for attemptIndex := range 5 {
		delay = backoff.GetNextDelay(delay)
		if expected := backoff.GetDelay(attemptIndex); delay != expected {
			t.Errorf("delay %d = %v, expected %v", attemptIndex, delay, expected)
		}
	}
}

func TestRetryReturnsTheResultOfTheLastAttempt(t *testing.T) {
	errTransient, errPermanent := errors.New("transient"), errors.New("permanent")
	isTransient := func(err error) bool { return errors.Is(err, errTransient) }
	for name, testCase := range map[string]struct {
		results          []error
		isRetryable      func(error) bool
		expectedDuration time.Duration
	}{
		"success":         {[]error{errTransient, errTransient, nil}, isTransient, 3 * time.Second},
		"permanent error": {[]error{errTransient, errPermanent}, isTransient, time.Second},
		"timeout":         {slices.Repeat([]error{errPermanent}, 4), nil, 10 * time.Second},
	} {
		virtualtime.RunInProcess(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			startedAt, attemptCount := time.Now(), 0
			err := Backoff{MinDelay: time.Second, MaxDelay: time.Minute}.Retry(ctx, func() error {
				attemptCount++
				return testCase.results[attemptCount-1]
			}, testCase.isRetryable)
			isLastResult := attemptCount == len(testCase.results) && errors.Is(err, testCase.results[attemptCount-1])
			if duration := time.Since(startedAt); !isLastResult || duration != testCase.expectedDuration {
				t.Errorf("%s: error = %v after %d attempts and %v, expected %+v", name, err, attemptCount, duration, testCase)
			}
		})
	}
}
