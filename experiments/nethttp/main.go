// Command nethttp runs the S3 protocol layer on net/http, the rejected front end,
// and on package httpserver, and prints the throughput and server CPU time of each. The
// backend stores nothing. See journal/http-front-end.md.
package main

import (
	"bytes"
	"crypto/md5"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
)

var (
	method      = flag.String("method", http.MethodPut, "PUT or GET")
	sizeBytes   = flag.Int("size", 1024, "object size in bytes, at most 2 MiB")
	clientCount = flag.Int("clients", 256, "concurrent requests")
	serverCores = flag.Int("cores", 4, "GOMAXPROCS of the server, low enough for the clients to saturate it")
	duration    = flag.Duration("duration", 2*time.Second, "length of each measurement")
	frontEnd    = flag.String("serve", "", "internal: run the server with this front end")
	certificate = flag.String("certificate", "", "internal: the server's certificate and key")
)

// streamsPerConnection is the number of clients that share an HTTP/2 connection.
const streamsPerConnection = 16

type variant struct {
	frontEnd, scheme string
	isHTTP2          bool
}

var variants = []variant{
	{"httpserver", "http", false},
	{"net/http", "http", false},
	{"httpserver", "https", false},
	{"net/http", "https", false},
	{"net/http", "https", true},
}

func main() {
	flag.Parse()
	if *frontEnd != "" {
		log.Fatal(runServer(*frontEnd, *certificate))
	}
	for _, selected := range variants {
		if err := selected.measureServer(); err != nil {
			log.Fatal(err)
		}
	}
}

func (v variant) measureServer() error {
	directory, err := os.MkdirTemp("", "nethttp")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	certificateFile, clientTLS := "", &tls.Config{}
	if v.scheme == "https" {
		certificateFile = filepath.Join(directory, "server.pem")
		if clientTLS.RootCAs, err = writeCertificate(certificateFile); err != nil {
			return err
		}
	}
	server, address, err := v.startServer(certificateFile)
	if err != nil {
		return err
	}
	start := time.Now()
	requestCount, loadErr := v.runClients(address, clientTLS)
	elapsed := time.Since(start)
	killErr := server.Kill()
	state, waitErr := server.Wait()
	if err := errors.Join(loadErr, killErr, waitErr); err != nil {
		return err
	}
	fmt.Printf("%-10s %-5s http2=%-5t %8.0f requests/s %8.1f µs of server CPU each\n", v.frontEnd, v.scheme, v.isHTTP2,
		float64(requestCount)/elapsed.Seconds(), float64((state.UserTime()+state.SystemTime()).Microseconds())/float64(requestCount))
	return nil
}

func (v variant) startServer(certificateFile string) (_ *os.Process, address string, _ error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, "", err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return nil, "", err
	}
	defer file.Close()
	command := exec.Command(os.Args[0], "-serve", v.frontEnd, "-certificate", certificateFile)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *serverCores))
	command.ExtraFiles, command.Stderr = []*os.File{file}, os.Stderr
	err = command.Start()
	return command.Process, listener.Addr().String(), err
}

func (v variant) runClients(address string, clientTLS *tls.Config) (int64, error) {
	var requestCount atomic.Int64
	var clients errgroup.Group
	var transport *http.Transport
	template := newRequestTemplate(fmt.Sprintf("%s://%s/user/%d", v.scheme, address, *sizeBytes))
	end := time.Now().Add(*duration)
	for index := range *clientCount {
		if !v.isHTTP2 || index%streamsPerConnection == 0 {
			transport = &http.Transport{TLSClientConfig: clientTLS.Clone(), ForceAttemptHTTP2: v.isHTTP2}
		}
		clientTransport := transport
		clients.Go(func() (err error) {
			for ; err == nil && time.Now().Before(end); requestCount.Add(1) {
				err = template.sendRequest(clientTransport)
			}
			return err
		})
	}
	err := clients.Wait()
	return requestCount.Load(), err
}

type requestTemplate struct {
	url, payloadHash, etag string
	body                   []byte
	signer                 *sigv4.Signer
}

func newRequestTemplate(url string) *requestTemplate {
	template := &requestTemplate{url: url, signer: sigv4.NewSigner(s3apitest.AccessKeyID, s3apitest.Secret, "us-east-1")}
	if *method == http.MethodPut {
		template.body = objectBytes[:*sizeBytes]
	}
	template.payloadHash, template.etag = sigv4.HashPayload(template.body), fmt.Sprintf(`"%x"`, md5.Sum(template.body))
	return template
}

func (t *requestTemplate) sendRequest(transport http.RoundTripper) error {
	request, err := http.NewRequest(*method, t.url, bytes.NewReader(t.body))
	if err != nil {
		return err
	}
	t.signer.SignHTTP(request, t.payloadHash, time.Now())
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	receivedBytes, err := io.Copy(io.Discard, response.Body)
	etag := response.Header.Get("ETag")
	if err == nil && (response.StatusCode != http.StatusOK || int(receivedBytes) != *sizeBytes-len(t.body) || t.body != nil && etag != t.etag) {
		err = fmt.Errorf("unexpected response: status %d, %d bytes, ETag %s", response.StatusCode, receivedBytes, etag)
	}
	return err
}
