package controller

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestFormerRepositoriesAreReportedUntilForgotten(t *testing.T) {
	directory := t.TempDir()
	m := testutil.RequireValue(openMachine(directory, 1))
	for index, step := range []struct {
		change   command
		expected []string
	}{
		{command{SetRepository: "second"}, []string{"first"}}, // A cluster below version 5 records no move.
		{command{SetRepository: "third", FormerRepository: &formerRepository{Location: "second"}}, []string{"first", "second"}},
		{command{FormerRepository: &formerRepository{Location: "first", IsForgotten: true}}, []string{"second"}},
		{command{SetRepository: "first", FormerRepository: &formerRepository{Location: "third"}}, []string{"second", "third"}},
		{command{SetRepository: "second", FormerRepository: &formerRepository{Location: "first"}}, []string{"third", "first"}},
	} {
		if result := m.applyCommand(uint64(index+1), &step.change); result != nil {
			t.Fatalf("step %d: result = %v, expected nil", index, result)
		}
		testutil.RequireNoError(t, m.flushState(t.Context()))
		m = testutil.RequireValue(openMachine(directory, 1))
		if locations := m.formerRepositories.listReported("first", m.policy.BackupRepository); !slices.Equal(locations, step.expected) {
			t.Fatalf("step %d: locations = %v, expected %v", index, locations, step.expected)
		}
	}
}

func TestFormerRepositoriesAreBounded(t *testing.T) {
	var recorded formerRepositories
	for index := range maxFormerRepositoryCount + 1 {
		recorded = recorded.withEntry(formerRepository{Location: fmt.Sprint(index)})
	}
	if len(recorded) != maxFormerRepositoryCount || recorded[0].Location != "1" {
		t.Errorf("entries = %v, expected the last %d", recorded, maxFormerRepositoryCount)
	}
}
