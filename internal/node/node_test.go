package node

import "testing"

func TestInitialAddressFollowsListenAddress(t *testing.T) {
	for _, test := range []struct{ initial, listen, expected string }{
		{"localhost:7000", "127.0.0.1:7000", "localhost:7000"},
		{"127.0.0.5:7000", ":7001", "127.0.0.5:7001"},
		{"127.0.0.5:7000", "127.0.0.6:7000", ""},
		{"203.0.113.77:7000", ":7000", "203.0.113.77:7000"},
		{"203.0.113.77:7000", ":7001", "203.0.113.77:7000"},
		{"203.0.113.77:7000", "127.0.0.6:7000", "203.0.113.77:7000"},
	} {
		if actual := adaptInitialAddress(t.Context(), test.initial, test.listen); actual != test.expected {
			t.Errorf("address = %q for %+v", actual, test)
		}
	}
}
