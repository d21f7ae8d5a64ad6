package controller

import (
	"testing"

	"github.com/harbornote/shredstore/internal/controller/topology"
)

func TestRecoveredControllerKeepsBackupsUntilRetentionIsSet(t *testing.T) {
	m := &machine{topology: topology.NewState(1), policy: defaultPolicy}
	initialize := &command{Command: topology.Command{Initialize: &topology.Initialization{HistoryID: 1, IsRebuilt: true}}}
	if m.applyCommand(1, initialize); m.policy.BackupRetentionSeconds != maxPolicySeconds {
		t.Errorf("retention after a recovery = %d s, expected %d s", m.policy.BackupRetentionSeconds, maxPolicySeconds)
	}
	m.applyCommand(2, &command{PolicyChanges: map[string]int64{"backup_retention_seconds": secondsPerDay}})
	if m.applyCommand(3, initialize); m.policy.BackupRetentionSeconds != secondsPerDay {
		t.Errorf("retention after an election = %d s, expected %d s", m.policy.BackupRetentionSeconds, secondsPerDay)
	}
}
