package s3api

import (
	"net/netip"
	"slices"
	"strings"
)

// describeSource returns the client's address for the event log. If that is one of Config.TrustedProxies, it adds the
// last address in X-Forwarded-For that is not. Anything before that is the client's own claim.
func (x *exchange) describeSource() string {
	remote, _ := netip.ParseAddrPort(x.HTTP.Control.RemoteAddr().String()) // The listener is TCP.
	// HAProxy appends a header line of its own, and other proxies extend the last one.
	var forwarded []string
	for _, header := range x.HTTP.Headers {
		if header.Name == "x-forwarded-for" {
			forwarded = append(forwarded, strings.Split(header.Value, ",")...)
		}
	}
	source, suffix := remote.Addr(), ""
	for _, text := range slices.Backward(forwarded) {
		address, err := netip.ParseAddr(strings.TrimSpace(text))
		if err != nil || !x.isTrustedProxy(source) {
			break
		}
		source, suffix = address, " for "+address.WithZone("").String()
	}
	return remote.Addr().String() + suffix
}

func (x *exchange) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(x.handler.config.TrustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(address.Unmap().WithZone("")) })
}
