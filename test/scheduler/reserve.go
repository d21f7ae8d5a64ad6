package scheduler

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// SocketVariable names the socket of the machine's queue. Without it, each test binary has its own queue.
const SocketVariable = "SHREDSTORE_TEST_SCHEDULER"

var (
	localQueue = NewQueue(float64(runtime.NumCPU()))
	// reservingTests holds each testing.TB that has called Reserve.
	reservingTests sync.Map
	// packageDirectory is read before a test can change the working directory.
	packageDirectory = getPackageDirectory()
)

func getPackageDirectory() string {
	directory, _ := os.Getwd() // An unknown directory gets the default cost.
	for root := directory; root != filepath.Dir(root); root = filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			return directory[min(len(root)+1, len(directory)):]
		}
	}
	return directory
}

// Reserve waits until the machine has the cores for t, and holds them until t ends. Further calls for t return at once.
func Reserve(t testing.TB) { ReserveAtLeast(t, 0) }

// ReserveAtLeast is Reserve for no fewer than minimumCores.
func ReserveAtLeast(t testing.TB, minimumCores float64) {
	t.Helper()
	if _, hasReserved := reservingTests.LoadOrStore(t, struct{}{}); hasReserved {
		return
	}
	request := Request{Name: FormatPackageName(packageDirectory, virtualtime.UsesRaceDetector()) + ":" + t.Name(), ProcessID: os.Getpid()}
	request.Cost = GetCost(request.Name)
	request.Cores = max(request.Cores, minimumCores)
	path := os.Getenv(SocketVariable)
	if path == "" {
		granted, release := localQueue.Submit(request)
		t.Cleanup(release)
		<-granted
		return
	}
	release, err := reserveRemotely(path, request)
	if err != nil {
		t.Fatalf("reserve %g cores through %s: %v", request.Cores, path, err)
	}
	t.Cleanup(release)
}

func reserveRemotely(path string, request Request) (release func(), err error) {
	connection, err := net.Dial("unix", path)
	if err != nil {
		return nil, err
	}
	release = func() { _ = connection.Close() }
	if err = json.NewEncoder(connection).Encode(request); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	if err != nil {
		release()
		return nil, fmt.Errorf("wait for the grant: %w", err)
	}
	return release, nil
}

// Serve answers Reserve until listener is closed. A reservation lasts as long as its
// connection, so a test binary that crashes releases its cores. onRelease gets its duration.
func (q *Queue) Serve(listener net.Listener, onRelease func(request Request, seconds float64)) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go q.serveConnection(connection, onRelease)
	}
}

func (q *Queue) serveConnection(connection net.Conn, onRelease func(Request, float64)) {
	defer connection.Close()
	var request Request
	if json.NewDecoder(connection).Decode(&request) != nil {
		return
	}
	granted, release := q.Submit(request)
	defer release()
	<-granted
	startTime := time.Now()
	if _, err := connection.Write([]byte{1}); err == nil {
		_, _ = io.Copy(io.Discard, connection) // Any error ends the reservation too.
	}
	onRelease(request, time.Since(startTime).Seconds())
}
