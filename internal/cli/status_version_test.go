package cli

import (
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
)

func TestStatusFromGatewayOfPreviousReleaseShowsVersion1(t *testing.T) {
	var output strings.Builder
	printStatus(&output, client.ClusterStatus{})
	if !strings.Contains(output.String(), "version 1,") {
		t.Errorf("status = %q, expected version 1", output.String())
	}
}
