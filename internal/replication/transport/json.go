package transport

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Caller sends requests to one destination: a node, or a group's leader.
type Caller interface {
	Call(ctx context.Context, lane Lane, method wire.Method, payload []byte) ([]byte, error)
}

type nodeCaller struct {
	endpoint *Endpoint
	node     wire.NodeID
}

func (c nodeCaller) Call(ctx context.Context, lane Lane, method wire.Method, payload []byte) ([]byte, error) {
	return c.endpoint.Call(ctx, c.node, lane, method, payload)
}

// To returns a Caller that sends each request once to node.
func (e *Endpoint) To(node wire.NodeID) Caller { return nodeCaller{endpoint: e, node: node} }

// CallJSON calls a method that was registered with HandleJSON.
func CallJSON[Response any](ctx context.Context, caller Caller, lane Lane, method wire.Method, request any) (Response, error) {
	var response Response
	payload, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode request of method %#x: %w", method, err)
	}
	if payload, err = caller.Call(ctx, lane, method, payload); err != nil {
		return response, err
	}
	if err := json.Unmarshal(payload, &response); err != nil {
		return response, fmt.Errorf("decode response of method %#x: %w", method, err)
	}
	return response, nil
}

// HandleJSON is Endpoint.Handle for methods off the data path, whose payloads
// are JSON.
func HandleJSON[Input, Output any](endpoint *Endpoint, method wire.Method, roles wire.Role,
	handle func(ctx context.Context, peer Peer, request Input) (Output, error),
) {
	endpoint.Handle(method, roles, AdaptJSON(handle))
}

// AdaptJSON returns the Handler that HandleJSON registers.
func AdaptJSON[Input, Output any](handle func(ctx context.Context, peer Peer, request Input) (Output, error)) Handler {
	return AcceptRequestIdentity(func(ctx context.Context, peer Peer, payload []byte) ([]byte, error) {
		var request Input
		if err := json.Unmarshal(payload, &request); err != nil {
			return nil, fmt.Errorf("decode request of type %T: %w: %w", request, wire.ErrInvalid, err)
		}
		response, err := handle(ctx, peer, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})
}
