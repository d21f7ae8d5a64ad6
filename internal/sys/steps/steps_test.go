package steps

import (
	"context"
	"testing"
	"time"
)

type savedState struct{}

func (savedState) Close()       {}
func (savedState) Prefetch(int) {}

func TestEveryWaitInterruptsTheStep(t *testing.T) {
	for name, wait := range map[string]func(context.Context){
		"Done": func(ctx context.Context) { <-ctx.Done() },
		"Err":  func(ctx context.Context) { _ = ctx.Err() },
		"derived context": func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, time.Hour)
			defer cancel()
			<-ctx.Done()
		},
		"detached context": func(ctx context.Context) { _ = RequireBlocking(context.WithoutCancel(ctx)) },
	} {
		var step Context
		step.BeginStep(nil)
		if wait(&step); step.GetOutcome() != MustBlock {
			t.Errorf("%s: outcome = %d, expected MustBlock", name, step.GetOutcome())
		}
		step.BeginStep(nil)
		step.Complete()
		if wait(&step); step.IsInterrupted() {
			t.Errorf("%s: a completed step is interrupted", name)
		}
	}
}

func TestLastStepBehavesAsItsParent(t *testing.T) {
	parent, cancel := context.WithCancel(t.Context())
	step := Context{Saved: savedState{}}
	last := step.ContinueBlocking(parent)
	if RequireBlocking(last) != nil || last.Err() != nil || FromContext(last).TakeSaved() == nil || step.Saved != nil {
		t.Error("the last step must be able to block, and must have the saved state")
	}
	cancel()
	if <-last.Done(); FromContext(last).IsInterrupted() {
		t.Error("a wait has interrupted the last step")
	}
}
