package keyservice

import (
	"reflect"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/seal"
)

// findPath returns the fields through which a value of type from refers to one of type
// target, or "". It cannot follow functions and interfaces.
func findPath(from, target reflect.Type, visited map[reflect.Type]bool) string {
	if from == target {
		return target.String()
	}
	if visited[from] {
		return ""
	}
	visited[from] = true
	switch from.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map, reflect.Chan:
		return findPath(from.Elem(), target, visited)
	case reflect.Struct:
		for field := range from.Fields() {
			if path := findPath(field.Type, target, visited); path != "" {
				return field.Name + "." + path
			}
		}
	default:
	}
	return ""
}

func TestHandlersOfLeaderCallsCannotReachTheSealStore(t *testing.T) {
	storeType := reflect.TypeFor[seal.Store]()
	if findPath(reflect.TypeFor[storeOwner](), storeType, map[reflect.Type]bool{}) == "" {
		t.Fatal("the search misses the store of storeOwner")
	}
	if path := findPath(reflect.TypeFor[leaderCall](), storeType, map[reflect.Type]bool{}); path != "" {
		t.Fatalf("leaderCall reaches the seal store through %s", path)
	}
}
