// Package admission decides which requests a gateway serves. See docs/design/gateway.md and journal/admission-control.md.
//
// A request is refused because of a wait that the gateway has measured, never because of its latency:
//
//   - A Queue keeps the excess of a remote resource, such as a partition, in the gateway, where its wait is known.
//   - A CPUGate judges the time that requests wait in their sockets for the gateway's CPU.
//
// Both leave it to a shedder to tell an overload from a backlog that will be worked off. A Limiter bounds a
// number of requests, and Memory the bytes that clients make the gateway hold.
package admission
