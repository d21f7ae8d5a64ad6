package cli

import (
	"strings"
	"testing"
)

func TestForcedRemovalOfARunningNodeAsksFirst(t *testing.T) {
	const removal, running = "the removal of the node", `{"name": "storage-2", "role": "storage", "up": true, "replica_count": 8}`
	for _, test := range []struct{ flags, node, verdict, expected string }{
		{"", running, `{"reasons": ["8 partitions would lack a healthy majority"]}`, "gives up its 8 replicas.\nWithout it, 8 partitions would lack"},
		{"", running, `{"safe": true}`, "not confirmed, so nothing was changed"},
		{" --yes", running, `{}`, removal},
		{"", running, `{"down_nodes": ["storage-2"]}`, removal},
		{"", `{"name": "storage-2", "role": "storage"}`, `{}`, removal},
	} {
		output := runInterrupted(t, "node remove storage-2 --force"+test.flags, map[string]string{
			"GET nodes/storage-2": test.node, "POST nodes/safe-to-stop": test.verdict, "GET log-positions/controller": `{"position": 1}`,
		})
		if !strings.Contains(output, test.expected) || strings.Contains(output, removal) != (test.expected == removal) {
			t.Errorf("%+v: output = %q", test, output)
		}
	}
}

func TestStatusReportsWeakConfigurations(t *testing.T) {
	output := runInterrupted(t, "status", map[string]string{"GET status": `{
		"critical_domains": [{"kind": "zone", "name": "a", "key_node_count": 3, "partition_count": 8}],
		"backup": {"shares_location_with_key_archive": true},
		"key_service": {"non_expiring_token_count": 2, "members": [{"name": "key-1", "seal_store_type": "tpm"}, {"name": "key-2", "seal_store_type": "swtpm"}]}}`})
	output = strings.Join(strings.Fields(output), " ")
	for _, expected := range []string{
		"Key majority: depends on zone a", "8 partitions depend on zone a", "shared with the backups", "Stores without TPM: key-2;", "Tokens without expiry: 2;",
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("status = %q, expected %q in it", output, expected)
		}
	}
}
