package grpcstreams

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	payloadBytes   = 1024
	callersPerCore = 64
	maxCallerCount = 1 << 16
	windowBytes    = 16 << 20
)

// echoFunc returns the server's copy of payload, over mutual TLS on loopback.
type echoFunc func(payload []byte) ([]byte, error)

func BenchmarkFrames(b *testing.B) {
	network := transporttest.NewNetwork(b)
	server, client := network.AddEndpoint("server", wire.RoleStorage), network.AddEndpoint("client", wire.RoleGateway)
	server.HandleInline(1, wire.RoleGateway, func(request transport.Request) { request.Reply(request.Payload, nil) })
	measureEcho(b, func(payload []byte) ([]byte, error) {
		return client.Call(context.Background(), server.ID(), transport.LaneDefault, 1, payload)
	})
}

func BenchmarkGRPCUnary(b *testing.B) {
	connection := connectGRPC(b)
	measureEcho(b, func(payload []byte) (reply []byte, err error) {
		err = connection.Invoke(context.Background(), "/echo/unary", &payload, &reply)
		return reply, err
	})
}

// BenchmarkGRPCStream multiplexes all callers on one stream. Replies arrive in
// order, so it needs no call IDs, which favors it.
func BenchmarkGRPCStream(b *testing.B) {
	stream, err := connectGRPC(b).NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/echo/stream")
	testutil.RequireNoError(b, err)
	waiters := make(chan chan []byte, maxCallerCount)
	go func() {
		var reply []byte
		for stream.RecvMsg(&reply) == nil {
			<-waiters <- reply
		}
	}()
	var sendMutex sync.Mutex
	measureEcho(b, func(payload []byte) ([]byte, error) {
		replies := make(chan []byte, 1)
		sendMutex.Lock()
		waiters <- replies
		err := stream.SendMsg(&payload)
		sendMutex.Unlock()
		if err != nil {
			return nil, err
		}
		return <-replies, nil
	})
}

func measureEcho(b *testing.B, echo echoFunc) {
	b.SetParallelism(callersPerCore)
	b.ReportAllocs()
	b.ResetTimer()
	startNanos := getCPUNanos(b)
	b.RunParallel(func(iterations *testing.PB) {
		payload := make([]byte, payloadBytes)
		_, _ = rand.Read(payload)
		for iterations.Next() {
			if reply, err := echo(payload); err != nil || !bytes.Equal(reply, payload) {
				b.Errorf("reply of %d bytes, error = %v", len(reply), err)
				return
			}
		}
	})
	b.ReportMetric(float64(getCPUNanos(b)-startNanos)/float64(b.N), "cpu-ns/op")
}

func getCPUNanos(b *testing.B) int64 {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// rawCodec passes *[]byte through, so that gRPC pays nothing for Protocol Buffers.
type rawCodec struct{}

func (rawCodec) Name() string                        { return "raw" }
func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}

func connectGRPC(b *testing.B) *grpc.ClientConn {
	authority, err := pki.NewAuthority(wire.ClusterID{})
	testutil.RequireNoError(b, err)
	node, err := pki.NewCredentials(authority.Certificate(), "node", wire.RoleStorage)
	testutil.RequireNoError(b, err)
	testutil.RequireNoError(b, authority.Certify(node))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(b, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(node.NewServerConfig())), grpc.ForceServerCodec(rawCodec{}),
		grpc.InitialWindowSize(windowBytes), grpc.InitialConnWindowSize(windowBytes), grpc.UnknownServiceHandler(echoMessages))
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(node.NewClientConfig(node.Identity()))),
		grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{})))
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _ = connection.Close() })
	return connection
}

func echoMessages(_ any, stream grpc.ServerStream) (err error) {
	var payload []byte
	for err == nil && stream.RecvMsg(&payload) == nil {
		err = stream.SendMsg(&payload)
	}
	return err
}
