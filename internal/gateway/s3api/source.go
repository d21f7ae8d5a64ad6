package s3api

import (
	"net"
	"net/netip"
	"strings"
)

// describeSource returns the client's address for the event log. It adds the last
// address in X-Forwarded-For, which is the client's own claim unless a proxy set it.
func (x *exchange) describeSource() string {
	source, _, _ := net.SplitHostPort(x.request.Control.RemoteAddr().String())
	// HAProxy appends a header line of its own, and other proxies extend the last one.
	var forwarded string
	for _, header := range x.request.Headers {
		if header.Name == "x-forwarded-for" {
			forwarded = header.Value
		}
	}
	if address, err := netip.ParseAddr(strings.TrimSpace(forwarded[strings.LastIndex(forwarded, ",")+1:])); err == nil {
		source += " for " + address.WithZone("").String()
	}
	return source
}
