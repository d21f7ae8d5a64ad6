package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

type promise string

const (
	promiseDurability  promise = "P1"
	promiseUnreadable  promise = "P2"
	promiseRacingWrite promise = "P3"
	promiseReceipt     promise = "P4"
	promiseCiphertext  promise = "P5"
	// promiseInterface is that every reply is well formed and has a documented status.
	promiseInterface promise = "API"
	// promiseHealth is that `status` and `safe-to-stop` agree with the state of the nodes.
	promiseHealth promise = "health"
	// promiseSuspension is that exactly the suspended users get 403.
	promiseSuspension promise = "suspension"

	maxPrintedViolations = 10
)

// report holds the violations of each promise, and counts what was checked.
type report struct {
	violations map[promise][]string
	evidence   map[string]int
}

func newReport() *report {
	return &report{violations: map[promise][]string{}, evidence: map[string]int{}}
}

func (r *report) addViolation(violated promise, format string, arguments ...any) {
	r.violations[violated] = append(r.violations[violated], fmt.Sprintf(format, arguments...))
}

func (r *report) addEvidence(checked promise, description string) {
	r.addEvidenceCount(checked, description, 1)
}

func (r *report) addEvidenceCount(checked promise, description string, count int) {
	r.evidence[string(checked)+" "+description] += count
}

// requireEvidence keeps a run that never exercised a promise from passing.
func (r *report) requireEvidence(checked promise, description string) {
	if r.evidence[string(checked)+" "+description] == 0 {
		r.addViolation(checked, "not checked: there are no %s", description)
	}
}

func (r *report) listViolatedPromises() []promise { return slices.Sorted(maps.Keys(r.violations)) }

func (r *report) getError() error {
	if len(r.violations) > 0 {
		return fmt.Errorf("violations of %v", r.listViolatedPromises())
	}
	return nil
}

func (r *report) String() string {
	var text strings.Builder
	for _, description := range slices.Sorted(maps.Keys(r.evidence)) {
		fmt.Fprintf(&text, "%s: %d\n", description, r.evidence[description])
	}
	for _, violated := range r.listViolatedPromises() {
		violations := r.violations[violated]
		for index, violation := range violations[:min(len(violations), maxPrintedViolations)] {
			fmt.Fprintf(&text, "VIOLATION %d of %d of %s: %s\n", index+1, len(violations), violated, violation)
		}
	}
	return text.String()
}
