package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func TestWriteOrderSearchAgreesWithPorcupine(t *testing.T) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 20_000 {
		var operations []*Operation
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

func TestWriteOrderSearchHandlesManyConcurrentReads(t *testing.T) {
	operations := []*Operation{newGet("1")}
	for range 200 {
		operations = append(operations, newGet(""))
	}
	if searchWriteOrders(listIntervals(operations, never)) {
		t.Error("a read of a value that was never written is linearizable")
	}
}
