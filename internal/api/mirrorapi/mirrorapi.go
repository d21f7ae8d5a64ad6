// Package mirrorapi defines the RPCs with which storage nodes keep a mirror of the key archive.
// To a storage node the files are opaque.
package mirrorapi

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// The RPCs that storage nodes serve. They need wire.ClusterVersion5, and each takes a Request.
const (
	// MethodPut returns once Request.Content has been read back, and has durably replaced the file. Only key nodes may call it.
	MethodPut = wire.MirrorMethodBase + iota
	// MethodDelete is for key nodes too. A missing file is no error.
	MethodDelete
	// MethodGet returns the first Request.MaxBytes of the file. Other callers than key nodes need a Request.Proof.
	MethodGet
	// MethodList takes a prefix as the name, is authorized as MethodGet, and returns the result of EncodeListing.
	MethodList
)

const (
	// DirectoryName is the mirror's directory in a storage node's data directory.
	DirectoryName = "key-archive-mirror"
	// DescriptorName is the file that holds the Descriptor in JSON.
	DescriptorName = "mirror.json"
	// ProofPurpose is that of the statement in a Request.Proof.
	ProofPurpose = "key archive mirror reader"
)

// Descriptor says whose mirror a directory is, and who may read it.
type Descriptor struct {
	Node wire.NodeID `json:"node"`
	// Readers are the signing keys of the key service's members.
	Readers []receipt.PublicKey `json:"readers"`
}

// Request is the payload of each method.
type Request struct {
	Name string
	// Proof lets a recovery read the mirror while no key leader issues certificates. It is a
	// reader's signing key and its signature of EncodeProofStatement.
	Proof []byte
	// RequiredName, if set, makes MethodPut fail with wire.ErrNotFound unless that file exists before and after the write.
	RequiredName string
	MaxBytes     uint64
	Content      []byte
}

// Encode returns the payload of r.
func (r Request) Encode() []byte {
	header := wire.AppendBytes(wire.AppendBytes(nil, []byte(r.Name)), r.Proof)
	header = wire.AppendBytes(header, []byte(r.RequiredName))
	return append(wire.AppendUvarint(header, r.MaxBytes), r.Content...)
}

// DecodeRequest reads the result of Request.Encode. The request aliases payload.
func DecodeRequest(payload []byte) (Request, error) {
	decoder := wire.NewDecoder(payload)
	request := Request{Name: decoder.Text(), Proof: decoder.Bytes(), RequiredName: decoder.Text(), MaxBytes: decoder.Uvarint()}
	request.Content = decoder.Next(decoder.Remaining())
	return request, decoder.Finish()
}

// EncodeProofStatement names the storage node that receives the proof, so that it opens no other mirror.
func EncodeProofStatement(node wire.NodeID) []byte { return []byte(node.String()) }

// File describes one file of a mirror.
type File struct {
	Name      string
	SizeBytes int64
}

// EncodeListing returns the reply of MethodList.
func EncodeListing(files []File) (reply []byte) {
	for _, file := range files {
		reply = wire.AppendUvarint(wire.AppendBytes(reply, []byte(file.Name)), uint64(file.SizeBytes))
	}
	return reply
}

// DecodeListing reads the result of EncodeListing.
func DecodeListing(reply []byte) (files []File, _ error) {
	decoder := wire.NewDecoder(reply)
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		files = append(files, File{Name: decoder.Text(), SizeBytes: int64(decoder.Uvarint())})
	}
	return files, decoder.Err()
}
