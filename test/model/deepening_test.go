package model_test

import (
	"cmp"
	_ "embed"
	"testing"
)

//go:embed tree_deepening.pml
var treeDeepeningModel []byte

func TestTreeDeepeningModel(t *testing.T) {
	const userKeyLost, removedUserReached = `assertion violated \(\(applied.users&.*reached`, `assertion violated \(\(applied.removed&reached`
	for bug, expected := range map[string]string{
		"":                             noViolation,
		"FORMER_LEAF_NOT_ROTATED":      removedUserReached,
		"REMOVAL_USES_COMMITTED_SHAPE": removedUserReached,
		"CREATION_DURING_SPLIT":        userKeyLost,
		"DEEPENING_IGNORES_USERS":      `assertion violated \(applied.users==`,
	} {
		t.Run(cmp.Or(bug, "correct"), func(t *testing.T) { modelCase{bug: bug, expected: expected}.checkModel(t, treeDeepeningModel) })
	}
}
