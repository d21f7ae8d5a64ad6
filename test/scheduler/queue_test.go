package scheduler

import (
	"net"
	"path/filepath"
	"testing"
)

func isGranted(granted <-chan struct{}) bool {
	select {
	case <-granted:
		return true
	default:
		return false
	}
}

func TestLongestRequestStartsFirstAndIsNotOvertaken(t *testing.T) {
	queue := NewQueue(4)
	_, releaseFirst := queue.Submit(Request{Cost: Cost{Cores: 3, Seconds: 1}})
	long, releaseLong := queue.Submit(Request{Cost: Cost{Cores: 8, Seconds: 100}})
	short, _ := queue.Submit(Request{Cost: Cost{Cores: 1, Seconds: 10}})
	if isGranted(long) || isGranted(short) {
		t.Fatal("a request started beside the first, expected both to wait")
	}
	releaseFirst()
	if !isGranted(long) || isGranted(short) {
		t.Fatal("expected the request for more than the capacity to run alone")
	}
	releaseLong()
	if !isGranted(short) {
		t.Fatal("the last request waits on an idle machine")
	}
}

func TestSerialTestPrecedesLongerParallelTests(t *testing.T) {
	queue := NewQueue(1)
	_, releaseFirst := queue.Submit(Request{ProcessID: 1, Cost: Cost{Cores: 1}})
	for _, name := range []string{"test/a:TestFirst", "test/a:TestSecond"} {
		queue.Submit(Request{Name: name, ProcessID: 1, Cost: Cost{Cores: 1, Seconds: 100}})
	}
	serial, _ := queue.Submit(Request{Name: "test/b:TestSerial/first", ProcessID: 2, Cost: Cost{Cores: 1, Seconds: 1}})
	queue.Submit(Request{Name: "test/b:TestSerial/second", ProcessID: 2, Cost: Cost{Cores: 1, Seconds: 1}})
	releaseFirst()
	if !isGranted(serial) {
		t.Fatal("a subtest of a serial test waits behind parallel tests")
	}
}

func TestClosedConnectionReleasesItsCores(t *testing.T) {
	path := filepath.Join(t.TempDir(), "socket")
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	queue := NewQueue(1)
	go queue.Serve(listener, func(Request, float64) {})
	release, err := reserveRemotely(path, Request{Cost: Cost{Cores: 1}})
	if err != nil {
		t.Fatal(err)
	}
	second, _ := queue.Submit(Request{Cost: Cost{Cores: 1}})
	if isGranted(second) {
		t.Fatal("two requests share the only core")
	}
	release()
	<-second
}

func TestCostFallsBackToTheParentTestAndThePackage(t *testing.T) {
	table, err := parseCosts("# comment\ntest/a 2 10\ntest/a:TestLong 3 100\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]Cost{
		"test/a:TestLong/case/1": {3, 100}, "test/a:TestOther": {2, 10}, "test/a/b": defaultCost, "test/b:TestLong": defaultCost,
	} {
		if actual := table.getCost(name); actual != expected {
			t.Errorf("cost of %s = %v, expected %v", name, actual, expected)
		}
	}
	if _, err := parseCosts("test/a two 10\n"); err == nil {
		t.Error("a row without a number is accepted")
	}
}
