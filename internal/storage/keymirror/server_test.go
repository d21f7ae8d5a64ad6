package keymirror

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
)

func TestOnlyKeyNodesAndMembersReadTheMirror(t *testing.T) {
	network := transporttest.NewNetwork(t)
	storage, keyNode := network.AddEndpoint("storage-1", wire.RoleStorage), network.AddEndpoint("key-1", wire.RoleKey)
	gateway := network.AddEndpoint("gateway-1", wire.RoleGateway)
	Serve(storage, vfs.NewMem(), "/data")
	call := func(caller *transport.Endpoint, method wire.Method, request mirrorapi.Request) error {
		_, err := caller.Call(t.Context(), storage.ID(), transport.LaneBulk, method, request.Encode())
		return err
	}
	memberKey, member, _ := ed25519.GenerateKey(nil) // The system's random source never fails.
	otherKey, other, _ := ed25519.GenerateKey(nil)
	signStatement := func(signer ed25519.PrivateKey, node wire.NodeID) []byte {
		return ed25519.Sign(signer, wire.EncodeStatement(mirrorapi.ProofPurpose, mirrorapi.EncodeProofStatement(node)))
	}
	descriptor := testutil.RequireValue(json.Marshal(mirrorapi.Descriptor{Readers: []receipt.PublicKey{receipt.PublicKey(memberKey)}}))
	testutil.RequireNoError(t, call(keyNode, mirrorapi.MethodPut, mirrorapi.Request{Name: mirrorapi.DescriptorName, Content: descriptor}))

	valid := mirrorapi.Request{Name: mirrorapi.DescriptorName, Proof: slices.Concat(memberKey, signStatement(member, storage.ID()))}
	for _, method := range []wire.Method{mirrorapi.MethodGet, mirrorapi.MethodList} {
		testutil.RequireNoError(t, call(gateway, method, valid))
		for _, proof := range [][]byte{
			nil,
			slices.Concat(otherKey, signStatement(other, storage.ID())),
			slices.Concat(memberKey, signStatement(other, storage.ID())),
			slices.Concat(memberKey, signStatement(member, gateway.ID())),
		} {
			testutil.RequireError(t, call(gateway, method, mirrorapi.Request{Name: valid.Name, Proof: proof}), wire.ErrDenied)
		}
	}
	for _, method := range []wire.Method{mirrorapi.MethodPut, mirrorapi.MethodDelete} {
		testutil.RequireError(t, call(gateway, method, valid), wire.ErrDenied)
		testutil.RequireError(t, call(keyNode, method, mirrorapi.Request{Name: "../credentials"}), wire.ErrInvalid)
	}
}

func TestWrittenFileSurvivesAPowerLoss(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	testutil.RequireNoError(t, (&directory{filesystem: filesystem, root: "/data/mirror"}).writeFile("keys/1/segment", []byte("content"), false))
	restarted := &directory{filesystem: filesystem.CrashClone(vfs.CrashCloneCfg{}), root: "/data/mirror"}
	expected := []mirrorapi.File{{Name: "keys/1/segment", SizeBytes: int64(len("content"))}}
	if files := testutil.RequireValue(restarted.listFiles("", "keys/")); !slices.Equal(files, expected) {
		t.Errorf("files = %v, expected %v", files, expected)
	}
}

// corruptingFS flips a bit of each write.
type corruptingFS struct{ vfs.FS }

type corruptingFile struct{ vfs.File }

func (f corruptingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return corruptingFile{file}, err
}

func (f corruptingFile) Write(data []byte) (int, error) {
	return f.File.Write(append([]byte{data[0] ^ 1}, data[1:]...))
}

func TestFileThatReadsBackDifferentlyIsNotStored(t *testing.T) {
	files := &directory{filesystem: corruptingFS{vfs.NewMem()}, root: "/data/mirror"}
	testutil.RequireError(t, files.writeFile("keys/1/segment", []byte("content"), false), wire.ErrCorrupt)
	if listed := testutil.RequireValue(files.listFiles("", "")); len(listed) > 0 {
		t.Errorf("files = %v, expected none", listed)
	}
}

// erasingFS deletes erasedPath whenever a file is created.
type erasingFS struct {
	vfs.FS
	erasedPath string
}

func (f erasingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.RemoveAll(f.erasedPath); err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

func TestPutFailsIfTheRequiredFileDisappearsDuringTheWrite(t *testing.T) {
	network := transporttest.NewNetwork(t)
	storage, keyNode := network.AddEndpoint("storage-1", wire.RoleStorage), network.AddEndpoint("key-1", wire.RoleKey)
	Serve(storage, erasingFS{FS: vfs.NewMem(), erasedPath: "/data/" + mirrorapi.DirectoryName + "/first"}, "/data")
	putFile := func(request mirrorapi.Request) error {
		_, err := keyNode.Call(t.Context(), storage.ID(), transport.LaneBulk, mirrorapi.MethodPut, request.Encode())
		return err
	}
	testutil.RequireNoError(t, putFile(mirrorapi.Request{Name: "first"}))
	testutil.RequireError(t, putFile(mirrorapi.Request{Name: "second", RequiredName: "first"}), wire.ErrNotFound)
}
