package main

import (
	"os"
	"testing"

	"github.com/harbornote/shredstore/internal/cli"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestCommittedPageIsCurrent(t *testing.T) {
	const path = "../../docs/reference/commands.md"
	if string(testutil.RequireValue(os.ReadFile(path))) != formatPage(cli.NewRootCommand()) {
		t.Errorf("%s differs from the definitions of the commands; run `make command-reference`", path)
	}
}
