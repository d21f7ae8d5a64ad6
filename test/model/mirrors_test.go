package model_test

import (
	"cmp"
	_ "embed"
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/receipt"
	"github.com/harbornote/shredstore/test/harness"
)

//go:embed archive_mirrors.pml
var mirrorModel []byte

//go:embed receipt_deadline.pml
var deadlineModel []byte

//go:embed origin_comparison.pml
var originModel []byte

func TestOriginComparisonModel(t *testing.T) {
	const userLost, tokenAccepted = `assertion violated .*isSealKeyDestroyed`, `assertion violated .*isTokenAccepted`
	const outdatedStateVerified = `assertion violated .*isOutdated`
	for bug, expected := range map[string]string{
		"":                         noViolation,
		"ERASE_BEFORE_COMPARISON":  userLost,
		"ENROLL_BEFORE_COMPARISON": tokenAccepted,
		"AGREE_WITH_ONE_MIRROR":    outdatedStateVerified,
		"IGNORE_UNENROLLED_MIRROR": outdatedStateVerified,
		"SKIP_LISTENER_CHECK":      outdatedStateVerified,
	} {
		t.Run(cmp.Or(bug, "correct"), func(t *testing.T) { modelCase{bug: bug, expected: expected}.checkModel(t, originModel) })
	}
}

func TestArchiveMirrorModel(t *testing.T) {
	const userLost, rollbackMissed = `assertion violated .*newest>=acknowledged`, `assertion violated .*(marked<|restored>=acknowledged)`
	model := mirrorModel
	if harness.IsLongRun() {
		model = append([]byte("#define MAX_SEQUENCE 4\n"), model...)
	}
	for bug, expected := range map[string]string{
		"":                          noViolation,
		"ACKNOWLEDGE_WITH_ONE_MARK": userLost,
		"RECOVER_FROM_ONE_MIRROR":   userLost,
		"NEW_NODES_KEEP_GENERATION": userLost,
		"CLEAN_DURING_OUTAGE":       userLost,
		"VERIFY_BY_REPOSITORY":      rollbackMissed,
		"COMPARE_WITH_ONE_MIRROR":   rollbackMissed,
		"READ_ONE_MARK":             rollbackMissed,
		"MARK_BEFORE_MIRRORS":       `assertion violated \(acceptCount==3`,
		"RELEASE_WITHOUT_MIRRORS":   `assertion violated \(newest>=oldestOpenable`,
	} {
		t.Run(cmp.Or(bug, "correct"), func(t *testing.T) { modelCase{bug: bug, expected: expected}.checkModel(t, model) })
	}
}

func TestReceiptDeadlineModel(t *testing.T) {
	const tick, maxRoundInterval = 15 * time.Minute, 4 * time.Hour
	lease := keyapi.AddClockMargin(keyapi.MaxLeaseDuration) + tick // The division rounds down.
	const deadlineMissed = `assertion violated \(sinceReturn`
	tpmInterval := seal.RoundInterval(receipt.StoreTPM)
	for name, c := range map[string]struct {
		roundInterval, deadline time.Duration
		expected                string
	}{
		"TPM rounds":             {tpmInterval, 21 * time.Hour, noViolation},
		"longest rounds":         {maxRoundInterval, 21 * time.Hour, noViolation},
		"deadline at the wait":   {tpmInterval, erasure.MirrorTimeout, deadlineMissed},
		"rounds above the limit": {13 * time.Hour, 24 * time.Hour, deadlineMissed},
	} {
		model := fmt.Appendf(nil, "#define OVERDUE_TIMEOUT %d\n#define MIRROR_TIMEOUT %d\n#define LEASE %d\n#define ROUND_INTERVAL %d\n#define DEADLINE %d\n%s",
			erasure.OverdueTimeout/tick, erasure.MirrorTimeout/tick, lease/tick, c.roundInterval/tick, c.deadline/tick, deadlineModel)
		checked := modelCase{expected: c.expected}
		if c.expected != noViolation {
			checked.bug = "DURATIONS"
		}
		t.Run(name, func(t *testing.T) { checked.checkModel(t, model) })
	}
}
