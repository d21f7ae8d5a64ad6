package peers

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbornote/shredstore/internal/bench"
)

const etcdConnectionsPerNode = 4

// Field numbers of etcd's rpc.proto and kv.proto.
const (
	requestKeyField       = 1
	putRequestValueField  = 2
	rangeResponseKVsField = 2
	keyValueValueField    = 5
)

// startEtcd runs etcd with its default durability: fsync of the log on a majority.
func startEtcd(_ context.Context, c *cluster, config *bench.Config) error {
	const clientService, peerService = 0, 1
	members := mapNodes(func(node int) string { return fmt.Sprintf("etcd%d=http://%s", node, c.getAddress(node, peerService)) })
	var store etcdStore
	for node := range nodeCount {
		clientURL, peerURL := "http://"+c.getAddress(node, clientService), "http://"+c.getAddress(node, peerService)
		err := c.startProcess(syscall.SIGKILL, "etcd", fmt.Sprintf("--name=etcd%d", node), "--data-dir="+c.getPath("etcd", node),
			"--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
			"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster="+strings.Join(members, ","),
			"--quota-backend-bytes=8589934592", "--logger=zap", "--log-level=error")
		if err != nil {
			return err
		}
		for range etcdConnectionsPerNode {
			connection, err := grpc.NewClient("passthrough:///"+c.getAddress(node, clientService), grpc.WithNoProxy(),
				grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{})))
			if err != nil {
				return err
			}
			c.cleanups = append(c.cleanups, func() { connection.Close() })
			store = append(store, connection)
		}
	}
	config.Store = store
	return nil
}

// etcdStore calls etcd's KV service. Its reads are linearizable, which is etcd's default.
type etcdStore []*grpc.ClientConn

func (s etcdStore) callMethod(ctx context.Context, method string, request []byte) (response []byte, err error) {
	err = s[rand.IntN(len(s))].Invoke(ctx, "/etcdserverpb.KV/"+method, request, &response)
	return response, err
}

func (s etcdStore) PutValue(ctx context.Context, key string, value []byte) error {
	_, err := s.callMethod(ctx, "Put", appendField(appendField(nil, requestKeyField, []byte(key)), putRequestValueField, value))
	return err
}

func (s etcdStore) GetValue(ctx context.Context, key string) ([]byte, bool, error) {
	response, err := s.callMethod(ctx, "Range", appendField(nil, requestKeyField, []byte(key)))
	keyValue := findField(response, rangeResponseKVsField)
	return findField(keyValue, keyValueValueField), keyValue != nil, err
}

func appendField(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

// findField returns the first length-delimited field with the number, or nil.
func findField(message []byte, expectedNumber protowire.Number) []byte {
	for {
		number, fieldType, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		}
		if number == expectedNumber && fieldType == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(message[protowire.SizeTag(number):])
			return value
		}
		message = message[length:]
	}
}

// rawCodec passes encoded messages through, which spares the module etcd's client library.
type rawCodec struct{}

func (rawCodec) Name() string                        { return "proto" }
func (rawCodec) Marshal(message any) ([]byte, error) { return message.([]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = bytes.Clone(data)
	return nil
}
