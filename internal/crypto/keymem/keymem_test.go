package keymem

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/receipt"
)

func copyMaterial(key Key) []byte { return slices.Clone(key.getMaterial()[:]) }

func computeReferenceHMAC(key Key, message string) []byte {
	mac := hmac.New(sha256.New, copyMaterial(key))
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

func TestDerivationsMatchStandardLibrary(t *testing.T) {
	key := GenerateKey()
	for length := range 200 {
		part := strings.Repeat("x", length)
		expected := computeReferenceHMAC(key, "label\x00id"+part)
		sum, derived := key.Sum("label", []byte("id"), []byte(part)), key.Derive("label", []byte("id"), []byte(part))
		if !bytes.Equal(sum[:], expected) || !bytes.Equal(copyMaterial(derived), expected) {
			t.Fatalf("Sum or Derive differs from crypto/hmac at length %d", length)
		}
		subject, salt := SubjectKey{key}.DeriveSubject(part)
		if !bytes.Equal(salt[:], computeReferenceHMAC(key, part)) || subject != wire.Subject(receipt.ComputeSubject(salt, part)) {
			t.Fatalf("DeriveSubject differs from the specification at length %d", length)
		}
	}
	if (UserKey{key}).StorageID() != wire.StorageID(computeReferenceHMAC(key, "shredstore storage id v1\x00")) {
		t.Error("StorageID differs from the specification")
	}
}

func newReferenceAEAD(t testing.TB, material []byte) cipher.AEAD {
	block, blockErr := aes.NewCipher(material)
	aead, err := cipher.NewGCM(block)
	if blockErr != nil || err != nil {
		t.Fatal(blockErr, err)
	}
	return aead
}

func TestCipherMatchesStandardLibraryAndIsWiped(t *testing.T) {
	key, nonce, plaintext := GenerateKey(), GenerateNonce(), []byte("note")
	derived := key.DeriveCipher("label")
	expected := newReferenceAEAD(t, computeReferenceHMAC(key, "label\x00")).Seal(nil, nonce[:], plaintext, nil)
	if actual := derived.Seal(nil, nonce[:], plaintext, nil); !bytes.Equal(actual, expected) {
		t.Errorf("Seal = %x, expected %x", actual, expected)
	}
	if opened, err := derived.Open(nil, nonce[:], expected, nil); err != nil || !bytes.Equal(opened, plaintext) {
		t.Errorf("Open = %q, %v", opened, err)
	}
	if _, err := derived.Open(nil, nonce[:], expected, []byte("other")); !errors.Is(err, wire.ErrCorrupt) {
		t.Errorf("Open with other additional data: error = %v", err)
	}
	state := reflect.ValueOf(derived.aead).Elem()
	derived.Destroy()
	if !state.IsZero() || derived.scratch != (WrappedKey{}) {
		t.Error("Destroy left cipher state behind")
	}
}

func containsPointers(valueType reflect.Type) bool {
	switch valueType.Kind() {
	case reflect.Struct:
		return slices.ContainsFunc(slices.Collect(valueType.Fields()), func(field reflect.StructField) bool {
			return containsPointers(field.Type)
		})
	case reflect.Array:
		return containsPointers(valueType.Elem())
	default:
		return valueType.Kind() > reflect.Array
	}
}

// A Go release that moved a key schedule behind a pointer would defeat zeroPointee.
func TestStandardCipherStateHasNoPointers(t *testing.T) {
	material := make([]byte, KeySize)
	block, _ := aes.NewCipher(material)
	for _, state := range []any{block, newReferenceAEAD(t, material)} {
		if containsPointers(reflect.TypeOf(state).Elem()) {
			t.Errorf("%T contains pointers", state)
		}
	}
}

func TestUnwrapRejectsEveryAlteredByte(t *testing.T) {
	key, wrapper := GenerateKey(), GenerateKey().NewCipher()
	wrapped := wrapper.Wrap(key, GenerateNonce(), []byte("position"))
	if unwrapped, err := wrapper.Unwrap(wrapped, []byte("position")); err != nil || !unwrapped.Equal(key) {
		t.Fatalf("Unwrap returned another key or the error %v", err)
	}
	for offset := range wrapped {
		altered := wrapped
		altered[offset]++
		if _, err := wrapper.Unwrap(altered, []byte("position")); !errors.Is(err, ErrAuthentication) {
			t.Fatalf("offset %d: error = %v", offset, err)
		}
	}
}

func TestDestroyedKeyIsWipedAndUnusable(t *testing.T) {
	key := GenerateKey()
	material := key.getMaterial()
	key.Destroy()
	if *material != [KeySize]byte{} {
		t.Fatal("Destroy did not wipe the key")
	}
	successor := GenerateKey()
	for ; successor.index != key.index; successor = GenerateKey() {
		successor.Destroy()
	}
	key.Destroy()
	successor.Sum("a repeated Destroy must not affect the slot's next key")
	defer func() {
		if recover() == nil {
			t.Error("Sum with a destroyed key did not panic")
		}
	}()
	key.Sum("label")
}

func TestConcurrentKeysDoNotShareSlots(t *testing.T) {
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			materials := map[Key][]byte{}
			for range 5 * slotsPerChunk {
				GenerateKey().Destroy()
				key := GenerateKey()
				materials[key] = copyMaterial(key)
			}
			for key, expected := range materials {
				if !bytes.Equal(copyMaterial(key), expected) {
					t.Errorf("slot %d was overwritten", key.index)
				}
				key.Destroy()
			}
		})
	}
	workers.Wait()
}

func TestKeyMemoryIsExcludedFromCoreDumps(t *testing.T) {
	address := uint64(reflect.ValueOf(GenerateKey().getMaterial()).Pointer())
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:(.*?)$`).FindAllStringSubmatch(string(mappings), -1) {
		start, _ := strconv.ParseUint(match[1], 16, 64)
		end, _ := strconv.ParseUint(match[2], 16, 64)
		if start <= address && address < end && slices.Contains(strings.Fields(match[3]), "dd") {
			return
		}
	}
	t.Fatalf("address %#x is not in a mapping with the dd flag", address)
}

func TestFormattingHidesKey(t *testing.T) {
	key := UserKey{GenerateKey()}
	if text := fmt.Sprintf("%v %x %#v", key, key, key); text != "Key(redacted) Key(redacted) Key(redacted)" {
		t.Fatalf("formatted as %q", text)
	}
}

func TestHotOperationsDoNotAllocate(t *testing.T) {
	key := GenerateKey()
	wrapper := key.NewCipher()
	allocationCount := testing.AllocsPerRun(100, func() {
		var message [100]byte
		key.Sum("label", message[:])
		SubjectKey{key}.DeriveSubject("halina")
		unwrapped, _ := wrapper.Unwrap(wrapper.Wrap(key, Nonce{}, nil), nil)
		unwrapped.Destroy()
	})
	if allocationCount != 0 {
		t.Fatalf("allocationCount = %v, expected 0", allocationCount)
	}
}

func TestExchangeTransfersKeysAndWipesEphemeralKeys(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		var clientExchange, serverExchange Exchange
		client, server, key := clientExchange.Acquire(), serverExchange.Acquire(), GenerateKey()
		time.Sleep(2 * ephemeralKeyLifetime)
		sender, senderErr := server.NewCipher(client.PublicKey())
		receiver, receiverErr := client.NewCipher(server.PublicKey())
		if err := errors.Join(senderErr, receiverErr); err != nil {
			t.Fatal(err)
		}
		if received, err := receiver.Unwrap(sender.Wrap(key, GenerateNonce(), nil), nil); err != nil || !received.Equal(key) {
			t.Fatalf("received another key or the error %v", err)
		}
		if _, err := client.NewCipher(EphemeralPublicKey{}); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("low-order public key: error = %v", err)
		}
		privateKey, sharedKey := client.privateKey.getMaterial(), client.sharedKeys[server.PublicKey()].getMaterial()
		client.Release()
		if *privateKey != [KeySize]byte{} || *sharedKey != [KeySize]byte{} {
			t.Error("the last Release did not wipe the retired ephemeral key")
		}
	})
}

// BenchmarkSealNote compares ways to derive a key and encrypt 1 KiB with it. Run
// it with GOEXPERIMENT=runtimesecret; journal/key-wiping.md has the results.
func BenchmarkSealNote(b *testing.B) {
	key := GenerateKey()
	sealWithoutWiping := func(buffer []byte) {
		sum := key.Sum("label")
		newReferenceAEAD(b, sum[:]).Seal(buffer[:0], buffer[2048:2048+NonceSize], buffer[:1024], nil)
	}
	for _, variant := range []struct {
		name string
		seal func(buffer []byte)
	}{
		{"unwiped", sealWithoutWiping},
		{"runtime_secret", func(buffer []byte) { Protect(func() { sealWithoutWiping(buffer) }) }},
		{"zeroed_state", func(buffer []byte) {
			derived := key.DeriveCipher("label")
			derived.Seal(buffer[:0], buffer[2048:2048+NonceSize], buffer[:1024], nil)
			derived.Destroy()
		}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				buffer := make([]byte, 4096)
				for iterations.Next() {
					variant.seal(buffer)
				}
			})
		})
	}
}
