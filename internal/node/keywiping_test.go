package node

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSwapIsRefusedUnlessAllowed(t *testing.T) {
	testutil.RequireNoError(t, WipingOptions{}.checkProcess(true, false))
	testutil.RequireNoError(t, WipingOptions{AllowsSwap: true}.checkProcess(true, true))
	if err := (WipingOptions{AllowsUnwipedKeys: true}).checkProcess(true, true); err == nil || !strings.Contains(err.Error(), "MemorySwapMax=0") {
		t.Fatalf("error = %v, expected a refusal that names the fix", err)
	}
}
