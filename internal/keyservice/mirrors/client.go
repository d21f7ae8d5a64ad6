package mirrors

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// callTimeout ends a call to a node whose disk hangs.
	callTimeout = time.Minute
	dialTimeout = 3 * time.Second
	// readAttemptCount covers the end of a connection, which a caller without a certificate keeps for only a minute.
	readAttemptCount = 3
	retryDelay       = 200 * time.Millisecond
)

// client implements repository.Repository on one storage node.
type client struct {
	node transport.Caller
	// proof is set in a recovery.
	proof []byte
	// isRetried is set by NewWriterClient.
	isRetried func(error) bool
}

// NewClient returns the mirror on node, for a key node.
func NewClient(endpoint *transport.Endpoint, node wire.NodeID) repository.Repository {
	return client{node: endpoint.To(node)}
}

// NewWriterClient is NewClient, but repeats each call while the node is silent and its connection lasts, which is
// about 5 s, since a busy node often misses a ping. Any failed call would discard an unfinished base. So while
// isWritingBase is true, it repeats a call for up to callTimeout, unless the node has refused it or has stopped.
func NewWriterClient(endpoint *transport.Endpoint, node wire.NodeID, isWritingBase func() bool) repository.Repository {
	return client{node: endpoint.To(node), isRetried: func(err error) bool {
		isUnanswered := errors.Is(err, wire.ErrUnavailable) && !wire.IsRemoteError(err)
		return transport.IsPingTimeout(err) || (isUnanswered && isWritingBase() && !endpoint.GetHealth(node).IsStopped(time.Now()))
	}}
}

// OpenForRecovery returns the mirror of the storage node at address, which the seal store of a member may
// read. endpoint needs no certificate.
func OpenForRecovery(ctx context.Context, endpoint *transport.Endpoint, address string, store *seal.Store) (repository.Repository, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	peer, err := endpoint.Identify(ctx, wire.RoleStorage, address)
	if err != nil {
		return nil, err
	}
	endpoint.SetPeer(peer)
	identity, _ := store.Identity()
	signature, err := store.SignStatement(mirrorapi.ProofPurpose, mirrorapi.EncodeProofStatement(peer.ID))
	return client{node: endpoint.To(peer.ID), proof: slices.Concat(identity.SigningKey, signature)}, err
}

func (c client) call(ctx context.Context, method wire.Method, request mirrorapi.Request) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request.Proof = c.proof
	for attemptCount := 1; ; attemptCount++ {
		reply, err = c.node.Call(ctx, transport.LaneBulk, method, request.Encode())
		isRetriedRead := c.proof != nil && errors.Is(err, wire.ErrUnavailable) && attemptCount < readAttemptCount
		if !isRetriedRead && (c.isRetried == nil || !c.isRetried(err)) {
			return reply, err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func (c client) Put(ctx context.Context, name string, content []byte) error {
	return c.PutIfExists(ctx, name, content, "")
}

// PutIfExists implements archive.ConditionalPutter.
func (c client) PutIfExists(ctx context.Context, name string, content []byte, requiredName string) error {
	_, err := c.call(ctx, mirrorapi.MethodPut, mirrorapi.Request{Name: name, RequiredName: requiredName, Content: content})
	return err
}

// ReadsBackEachPut implements archive.SelfChecking.
func (client) ReadsBackEachPut() {}

func (c client) Get(ctx context.Context, name string) ([]byte, error) {
	return c.call(ctx, mirrorapi.MethodGet, mirrorapi.Request{Name: name, MaxBytes: transport.MaxPayloadBytes})
}

func (c client) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	end := offset + int64(length)
	content, err := c.call(ctx, mirrorapi.MethodGet, mirrorapi.Request{Name: name, MaxBytes: uint64(end)})
	if err != nil {
		return nil, err
	}
	if int64(len(content)) < end {
		return nil, fmt.Errorf("mirror file %s ends before offset %d: %w", name, end, wire.ErrCorrupt)
	}
	return content[offset:end], nil
}

func (c client) List(ctx context.Context, prefix string) (files []repository.File, _ error) {
	reply, err := c.call(ctx, mirrorapi.MethodList, mirrorapi.Request{Name: prefix})
	if err != nil {
		return nil, err
	}
	listed, err := mirrorapi.DecodeListing(reply)
	for _, file := range listed {
		files = append(files, repository.File{Name: file.Name, SizeBytes: file.SizeBytes})
	}
	slices.SortFunc(files, func(left, right repository.File) int { return cmp.Compare(left.Name, right.Name) })
	return files, err
}

func (c client) Delete(ctx context.Context, name string) error {
	_, err := c.call(ctx, mirrorapi.MethodDelete, mirrorapi.Request{Name: name})
	return err
}

// ReadDescriptor returns the descriptor of a mirror, or of a copy of its directory.
func ReadDescriptor(ctx context.Context, files repository.Repository) (descriptor mirrorapi.Descriptor, _ error) {
	content, err := files.Get(ctx, mirrorapi.DescriptorName)
	if err != nil {
		return descriptor, err
	}
	if err := json.Unmarshal(content, &descriptor); err != nil {
		return descriptor, fmt.Errorf("decode %s: %w: %w", mirrorapi.DescriptorName, wire.ErrCorrupt, err)
	}
	return descriptor, nil
}

// UpdateDescriptor writes expected, unless the mirror has it already.
func UpdateDescriptor(ctx context.Context, files repository.Repository, expected mirrorapi.Descriptor) error {
	if stored, err := ReadDescriptor(ctx, files); err == nil && stored.Node == expected.Node && slices.Equal(stored.Readers, expected.Readers) {
		return nil
	}
	content, err := json.Marshal(expected)
	if err != nil {
		return err
	}
	return files.Put(ctx, mirrorapi.DescriptorName, content)
}

// DeleteAll deletes every file of a mirror.
func DeleteAll(ctx context.Context, files repository.Repository) error {
	listed, err := files.List(ctx, "")
	for index := 0; index < len(listed) && err == nil; index++ {
		err = files.Delete(ctx, listed[index].Name)
	}
	return err
}
