package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	maxObjectBytes = 2 << 20
	chunkBytes     = 1 << 20
	// listenerDescriptor is the first of exec.Cmd.ExtraFiles.
	listenerDescriptor = 3
)

var (
	objectBytes  = bytes.Repeat([]byte{'x'}, maxObjectBytes)
	chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
)

// runServer serves the inherited listener until the process is killed.
func runServer(frontEnd, certificateFile string) error {
	listener, err := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	if err != nil {
		return err
	}
	serve := s3api.Serve
	if frontEnd == "net/http" {
		serve = serveWithNetHTTP
	}
	config := s3api.Config{Backend: nullBackend{s3apitest.NewBackend()}, TLSCertificateFile: certificateFile, TLSKeyFile: certificateFile}
	return serve(context.Background(), listener, config)
}

// nullBackend discards writes. The key of a read is the object's size.
type nullBackend struct{ model.Backend }

func (nullBackend) PutObject(_ context.Context, input model.PutInput) (result model.WriteResult, err error) {
	if _, isBuffered := input.Body.Bytes(); isBuffered {
		return result, nil
	}
	buffer, _ := chunkBuffers.Get().(*[chunkBytes]byte)
	defer chunkBuffers.Put(buffer)
	_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, input.Body, buffer[:])
	return result, err
}

func (nullBackend) GetObject(_ context.Context, ref model.ObjectRef, _ *wipe.Arena) (model.ObjectInfo, model.Content, error) {
	size, err := strconv.ParseInt(ref.Key, 10, 64)
	return model.ObjectInfo{Size: size}, s3apitest.Content(objectBytes), err
}

// writeCertificate writes a self-signed certificate for loopback and its key.
func writeCertificate(file string) (*x509.CertPool, error) {
	publicKey, privateKey, generateErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, createErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	encodedKey, marshalErr := x509.MarshalPKCS8PrivateKey(privateKey)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(content)
	return roots, errors.Join(generateErr, createErr, marshalErr, os.WriteFile(file, content, 0o600))
}
