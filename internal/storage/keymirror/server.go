// Package keymirror keeps a storage node's mirror of the key archive: plain files that the key
// leader writes, and that a recovery of the key service reads. It does not interpret them.
package keymirror

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/receipt"
)

type server struct {
	node  wire.NodeID
	files *directory
}

// Serve registers the methods of package mirrorapi. It changes nothing in dataDirectory until a key node writes.
func Serve(endpoint *transport.Endpoint, filesystem vfs.FS, dataDirectory string) {
	s := server{node: endpoint.ID(), files: newDirectory(filesystem, dataDirectory)}
	register := func(method wire.Method, roles wire.Role, handle func(mirrorapi.Request) ([]byte, error)) {
		endpoint.Handle(method, roles, func(_ context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
			request, err := mirrorapi.DecodeRequest(payload)
			if err != nil {
				return nil, err
			}
			if peer.Role != wire.RoleKey && !s.isReader(request.Proof) {
				return nil, fmt.Errorf("the node has no mirror of the key archive that this seal store may read: %w", wire.ErrDenied)
			}
			if method != mirrorapi.MethodList {
				if err := checkFileName(request.Name); err != nil {
					return nil, err
				}
			}
			return handle(request)
		})
	}
	register(mirrorapi.MethodPut, wire.RoleKey, func(request mirrorapi.Request) ([]byte, error) {
		if err := s.checkRequiredFile(request.RequiredName); err != nil {
			return nil, err
		}
		// Requests wait only for files that continue another one. The other large ones are the parts of a base.
		if err := s.files.writeFile(request.Name, request.Content, request.RequiredName == ""); err != nil {
			return nil, err
		}
		// If the directory was emptied or replaced during the write, the new file follows a gap.
		return nil, s.checkRequiredFile(request.RequiredName)
	})
	register(mirrorapi.MethodDelete, wire.RoleKey, func(request mirrorapi.Request) ([]byte, error) {
		return nil, s.files.deleteFile(request.Name)
	})
	register(mirrorapi.MethodGet, wire.AnyCaller, func(request mirrorapi.Request) ([]byte, error) {
		return s.files.readFile(request.Name, request.MaxBytes)
	})
	register(mirrorapi.MethodList, wire.AnyCaller, func(request mirrorapi.Request) ([]byte, error) {
		files, err := s.files.listFiles("", request.Name)
		return mirrorapi.EncodeListing(files), err
	})
}

// MayExist is false only if dataDirectory is known to have no file of a mirror.
func MayExist(filesystem vfs.FS, dataDirectory string) bool {
	files, err := newDirectory(filesystem, dataDirectory).listFiles("", "")
	return err != nil || len(files) > 0
}

func newDirectory(filesystem vfs.FS, dataDirectory string) *directory {
	return &directory{filesystem: filesystem, root: filesystem.PathJoin(dataDirectory, mirrorapi.DirectoryName)}
}

func checkFileName(name string) error {
	if !fs.ValidPath(name) || name == "." {
		return fmt.Errorf("mirror file name %q is not a clean relative path: %w", name, wire.ErrInvalid)
	}
	return nil
}

// checkRequiredFile fails unless name is empty or that of an existing file.
func (s server) checkRequiredFile(name string) error {
	if name == "" {
		return nil
	}
	if err := checkFileName(name); err != nil {
		return err
	}
	_, err := s.files.readFile(name, 0)
	return err
}

func (s server) isReader(proof []byte) bool {
	if len(proof) != ed25519.PublicKeySize+ed25519.SignatureSize {
		return false
	}
	var descriptor mirrorapi.Descriptor
	content, err := s.files.readFile(mirrorapi.DescriptorName, transport.MaxPayloadBytes)
	if err != nil || json.Unmarshal(content, &descriptor) != nil || !slices.Contains(descriptor.Readers, receipt.PublicKey(proof)) {
		return false
	}
	message := wire.EncodeStatement(mirrorapi.ProofPurpose, mirrorapi.EncodeProofStatement(s.node))
	return ed25519.Verify(proof[:ed25519.PublicKeySize], message, proof[ed25519.PublicKeySize:])
}
