// Package grpcstreams compares gRPC with the batched frames of package
// transport, which won; see journal/transport.md. Run it with
//
//	go test -run '^$' -bench . -cpu 4 -count 3 ./experiments/grpcstreams
package grpcstreams
