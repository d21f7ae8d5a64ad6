// Package sites tests what shortens requests between machines: the routing of buckets
// to gateways, and the preferred zone of leaders.
package sites

import (
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
