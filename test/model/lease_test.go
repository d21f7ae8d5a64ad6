package model_test

import (
	"cmp"
	_ "embed"
	"testing"
)

//go:embed gateway_lease.pml
var leaseModel []byte

func TestGatewayLeaseModel(t *testing.T) {
	const leaseOutlastsReceipt = `assertion violated .*hasReceipt&&hasKey`
	for bug, expected := range map[string]string{
		"":                      noViolation,
		"DECREASE_LOWERS_BOUND": leaseOutlastsReceipt,
		"ELECTION_ENDS_WAIT":    leaseOutlastsReceipt,
		"LOSS_KEEPS_BOUND":      leaseOutlastsReceipt,
		"GRANT_BEFORE_MARKS":    leaseOutlastsReceipt,
		"IGNORE_MARKS":          leaseOutlastsReceipt,
	} {
		t.Run(cmp.Or(bug, "correct"), func(t *testing.T) { modelCase{bug: bug, expected: expected}.checkModel(t, leaseModel) })
	}
}
