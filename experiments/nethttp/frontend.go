package main

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	headerTimeout = 20 * time.Second
	idleTimeout   = 120 * time.Second
)

// serveWithNetHTTP is s3api.Serve on net/http, with HTTP/2 over TLS. It has no
// connection limit and no body or stall timeout, which would add to its cost.
func serveWithNetHTTP(ctx context.Context, listener net.Listener, config s3api.Config) error {
	server := &http.Server{
		Handler:           adapter{s3api.NewHandler(ctx, config)},
		MaxHeaderBytes:    httpserver.MaxHeadBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
	}
	context.AfterFunc(ctx, func() { _ = server.Shutdown(context.Background()) })
	if config.TLSCertificateFile != "" {
		return server.ServeTLS(listener, config.TLSCertificateFile, config.TLSKeyFile)
	}
	return server.Serve(listener)
}

type adapter struct {
	handler httpserver.Handler
}

func (a adapter) ServeHTTP(writer http.ResponseWriter, source *http.Request) {
	request := httpserver.Request{
		Method:        source.Method,
		Target:        source.RequestURI,
		Headers:       append(make([]model.Field, 0, len(source.Header)+2), model.Field{Name: "host", Value: source.Host}),
		ContentLength: source.ContentLength,
		Body:          source.Body,
		Control:       control{writer, source.RemoteAddr},
	}
	for name, values := range source.Header {
		for _, value := range values {
			request.Headers = append(request.Headers, model.Field{Name: strings.ToLower(name), Value: value})
		}
	}
	// net/http removes this header, which a client may have signed.
	for _, coding := range source.TransferEncoding {
		request.Headers = append(request.Headers, model.Field{Name: "transfer-encoding", Value: coding})
	}
	var response httpserver.Response
	defer request.Arena.Reset()
	a.handler.ServeRequest(source.Context(), &request, &response)

	if response.Stream == nil && source.Method != http.MethodHead {
		response.ContentLength = int64(len(response.Body))
	}
	response.AddHeader("Content-Length", strconv.FormatInt(response.ContentLength, 10))
	for _, header := range response.Headers {
		writer.Header()[header.Name] = append(writer.Header()[header.Name], header.Value)
	}
	writer.WriteHeader(response.Status)
	if response.Stream == nil {
		_, _ = writer.Write(response.Body) // A failure closes the connection.
		return
	}
	defer response.Stream.Close()
	if _, err := response.Stream.WriteTo(writer); err != nil {
		panic(http.ErrAbortHandler)
	}
}

type control struct {
	writer        http.ResponseWriter
	remoteAddress string
}

func (c control) InterruptRead() {
	_ = http.NewResponseController(c.writer).SetReadDeadline(time.Now())
}
func (c control) InterruptWrite() {
	_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now())
}
func (control) ReportProgress()               {}
func (control) GetInputAge() time.Duration    { return 0 }
func (control) HasClientClosed() bool         { return false }
func (control) SetMonitor(httpserver.Monitor) {}
func (c control) RemoteAddr() net.Addr {
	address, _ := netip.ParseAddrPort(c.remoteAddress) // The server listens on TCP.
	return net.TCPAddrFromAddrPort(address)
}
