// Package keymem holds secret keys in memory that is wiped on release and
// omitted from core dumps, and computes with them without leaving copies.
//
// A Key is a handle. Copying a handle does not copy the key, and exactly one
// owner calls Destroy. Handles contain no pointers, so a cache of millions of
// keys adds no garbage collection work.
package keymem

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"runtime"

	"github.com/harbornote/shredstore/internal/sys/prefetch"
)

// KeySize is the length of every key in bytes.
const KeySize = 32

// IsWipingActive reports whether this build also erases the temporary copies of
// keys in registers, stacks and the heap. That needs GOEXPERIMENT=runtimesecret.
func IsWipingActive() bool { return wipingActive }

// Collect erases the unreachable heap allocations made under Protect. It runs a
// garbage collection. Key and Cipher operations do not need it.
func Collect() {
	if wipingActive {
		runtime.GC()
	}
}

// Key is a handle to 32 secret bytes. The zero value refers to no key.
//
// Methods are safe for concurrent use, except that the owner must order Destroy
// after all other calls. An operation on a destroyed key panics; it never
// returns a result computed from other bytes.
type Key struct {
	index      uint32
	generation uint32
}

// GenerateKey returns a random key.
func GenerateKey() Key {
	key, material := allocateKey()
	Protect(func() { rand.Read(material[:]) })
	return key
}

// ImportKey moves source, which must have KeySize bytes, into a new key and
// zeroes source.
func ImportKey(source []byte) Key {
	if len(source) != KeySize {
		panic(fmt.Sprintf("source has %d bytes, expected %d", len(source), KeySize))
	}
	key, material := allocateKey()
	Protect(func() { copy(material[:], source) })
	clear(source)
	return key
}

// IsZero reports whether k is the zero handle.
func (k Key) IsZero() bool { return k == Key{} }

// Destroy wipes the key. It does nothing for a zero or destroyed handle.
func (k Key) Destroy() {
	if !k.IsZero() {
		releaseKey(k)
	}
}

// Expose calls use with the key's bytes, under Protect. use must neither modify
// nor retain them.
func (k Key) Expose(use func(material []byte)) {
	material := k.getMaterial()
	Protect(func() { use(material[:]) })
	k.getMaterial() // Detects a concurrent Destroy.
}

// Prefetch requests the key's memory from the CPU. It is safe on a destroyed key.
func (k Key) Prefetch() {
	if !k.IsZero() {
		prefetch.LoadObject(getSlot(k.index))
	}
}

func (k Key) getMaterial() *[KeySize]byte {
	if k.IsZero() {
		panic("keymem: use of the zero Key")
	}
	current := getSlot(k.index)
	if current.generation.Load() != k.generation {
		panic(fmt.Sprintf("keymem: use of the destroyed key in slot %d", k.index))
	}
	return &current.material
}

// Clone returns an independent copy, which the caller must destroy.
func (k Key) Clone() Key {
	clone, destination := allocateKey()
	k.Expose(func(material []byte) { copy(destination[:], material) })
	return clone
}

// Equal reports, in constant time, whether both keys have the same bytes.
func (k Key) Equal(other Key) (equal bool) {
	k.Expose(func(material []byte) {
		equal = subtle.ConstantTimeCompare(material, other.getMaterial()[:]) == 1
	})
	return equal
}

// Format prints a placeholder.
func (Key) Format(state fmt.State, _ rune) { fmt.Fprint(state, "Key(redacted)") }
