package history

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func requireSameVerdicts(t *testing.T, drawHistory func(*rand.Rand) []*Operation) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 20_000 {
		operations := drawHistory(random)
		intervals := listIntervals(operations, never)
		expected := porcupine.CheckOperations(model, intervals)
		if verdictCounts[expected]++; searchWriteOrders(intervals) != expected {
			t.Fatalf("expected verdict %t for %v", expected, operations)
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 1000 {
		t.Errorf("verdict counts = %v, expected at least 1000 of each", verdictCounts)
	}
}

func TestWriteOrderSearchAgreesWithPorcupine(t *testing.T) {
	requireSameVerdicts(t, func(random *rand.Rand) (operations []*Operation) {
		for range 1 + random.IntN(8) {
			etag := []string{"1", "2"}[random.IntN(2)]
			choices := []*Operation{
				newPut(etag, OK), newPut(etag, Unknown), newPut(etag, OK).modify(setIfAbsent),
				newPut(etag, PreconditionFailed).modify(setIfAbsent), newCall(Delete, Reply{Status: OK}), newGet(etag), newGet(""),
			}
			operation := choices[random.IntN(len(choices))]
			operation.Start = time.Duration(random.IntN(12))
			operation.End = operation.Start + time.Duration(random.IntN(8))
			operations = append(operations, operation)
		}
		return operations
	})
}

// drawOperation returns a request of any kind with the reply that it gets in state.
func drawOperation(random *rand.Rand, state objects, isVersioned bool, versionID string) *Operation {
	drawText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	kinds := []Kind{Put, Put, Put, Delete, SetTag, Get, GetTag, List, ListVersions}
	request := Request{Kind: kinds[random.IntN(len(kinds))], Name: drawText("album/a", "album/b"), IsVersioned: isVersioned}
	if versions := state[request.Name]; request.Kind != Put && len(versions) > 0 && random.IntN(2) == 0 {
		request.VersionID = versions[random.IntN(len(versions))].id
	}
	if request.Kind == Put {
		request.ETag, request.IfMatch, request.IfAbsent = drawText("1", "2", "3"), drawText("", "", "1"), random.IntN(5) == 0
	}
	target, _ := state.findVersion(&request)
	reply := Reply{Status: OK, ETag: target.etag, VersionID: target.id, Tag: target.tag}
	switch {
	case request.IsWrite():
		request.Tag = drawText("red", "blue")
		if reply = (Reply{Status: state.decideWrite(&request), VersionID: versionID}); random.IntN(5) == 0 {
			reply = Reply{Status: Unknown}
		}
	case request.Kind == List:
		reply.Entries = state.listObjects()
	case request.Kind == ListVersions:
		reply.Entries = state.listVersions()
	case target.etag == "":
		reply.Status = NotFound
	}
	return &Operation{Request: request, Reply: reply}
}

// Each history is linearizable until one of its operations is moved in time.
func TestWriteOrderSearchAgreesOnVersionsTagsAndListings(t *testing.T) {
	const operationCount = 16
	requireSameVerdicts(t, func(random *rand.Rand) (operations []*Operation) {
		state, isVersioned := objects{}, random.IntN(2) == 0
		for index := range operationCount {
			operation := drawOperation(random, state, isVersioned, strconv.Itoa(index))
			operation.Start, operation.End = time.Duration(index-random.IntN(3)), time.Duration(index+random.IntN(3))
			_, state = state.applyOperation(operation)
			operations = append(operations, operation)
		}
		moved := operations[random.IntN(operationCount)]
		moved.Start = time.Duration(random.IntN(operationCount))
		moved.End = moved.Start
		return operations
	})
}

func TestWriteOrderSearchHandlesManyConcurrentReads(t *testing.T) {
	operations := []*Operation{newGet("1")}
	for range 200 {
		operations = append(operations, newGet(""))
	}
	if searchWriteOrders(listIntervals(operations, never)) {
		t.Error("a read of a value that was never written is linearizable")
	}
}
