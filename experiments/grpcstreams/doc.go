// Package grpcstreams compares gRPC with the batched frames of package
// transport, which won; see journal/transport.md. Run it with
//
//	go -C experiments test -run '^$' -bench . -cpu 4 -count 3 ./grpcstreams
package grpcstreams
