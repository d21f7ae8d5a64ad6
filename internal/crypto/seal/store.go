package seal

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// ErrLocked means that another process has the store open.
var ErrLocked = errors.New("seal store is locked by another process")

var errReadOnly = fmt.Errorf("seal store is read-only or closed: %w", wire.ErrDenied)

// Device is erasable storage of SlotCount slots of SlotBytes each. It must not
// retain the buffers that it is given.
type Device interface {
	// ReadSlot fills data. A slot that was never written has arbitrary content.
	ReadSlot(index int, data []byte) error
	// WriteSlot returns nil once data has durably replaced the slot's content
	// in place. After an error the slot may hold any mix of old and new bytes.
	WriteSlot(index int, data []byte) error
	// Locate returns nil if a restart would open this device, and makes the next
	// reads reach the medium. Otherwise it opens and returns the device that a restart
	// would open, if this one was deleted from the same medium or mayChangeMedium is
	// set, and fails with ErrDetached if not. With mayChangeMedium it returns
	// errMediumChanged if this device now reaches another medium.
	Locate(mayChangeMedium bool) (Device, error)
	Close() error
}

// Identity is the member that a store belongs to.
type Identity struct {
	Cluster     wire.ClusterID
	Incarnation uint64
	SigningKey  ed25519.PublicKey
}

// Checkpoint is the size and root hash of the receipt log.
type Checkpoint struct {
	Size uint64
	Hash [32]byte
}

// KeyInfo is the public part of a seal key.
type KeyInfo struct {
	ID        KeyID
	PublicKey PublicKey
	// Checkpoint is the value that was passed to GenerateKey.
	Checkpoint Checkpoint
}

// Store holds a member's signing key and at most two seal keys. It is safe for
// concurrent use. Every change is durable when its method returns nil, and a
// failed change may be retried.
type Store struct {
	storeType receipt.StoreType
	// collectGarbage erases the heap copies of a destroyed key.
	collectGarbage func()

	writeCount, repairCount atomic.Uint64
	verifiedAt              atomic.Pointer[time.Time]

	// mutex is held during I/O. A change of records also needs recordMutex, which alone
	// suffices to read them, so a medium that hangs delays no share or statement.
	mutex       operationMutex
	recordMutex sync.RWMutex
	device      Device
	// formerDevices are replaced devices that are not yet overwritten.
	formerDevices []Device
	// hasUnreachableCopy means that a former copy is not among formerDevices.
	hasUnreachableCopy bool
	isReadOnly         bool
	records            [SlotCount]record
	// isDirty marks the slots whose last write failed.
	isDirty [SlotCount]bool
	// isDamaged marks the slots that HasDamagedSlot reports.
	isDamaged [SlotCount]bool
}

// Open returns the store on a simulated device, which it reports as a file
// store. Like OpenFile and OpenTPM, it corrects single flipped bits, overwrites the
// empty slots, and leaves damaged slots as they are.
func Open(device Device) (*Store, error) { return OpenAs(device, receipt.StoreFile) }

// OpenAs is Open for a device that simulates one of storeType.
func OpenAs(device Device, storeType receipt.StoreType) (*Store, error) {
	return loadStore(&Store{device: device, storeType: storeType, collectGarbage: func() {}})
}

func loadStore(store *Store) (*Store, error) {
	var needsWrite [SlotCount]bool
	for index := range SlotCount {
		var err error
		if needsWrite[index], err = store.loadSlot(index); err != nil {
			return nil, errors.Join(fmt.Errorf("read seal store slot %d: %w", index, err), store.Close())
		}
	}
	for _, index := range listMarkedSlots(needsWrite) {
		if err := writeSlot(store.device, index, &store.records[index]); err != nil {
			return nil, errors.Join(fmt.Errorf("overwrite seal store slot %d: %w", index, err), store.Close())
		}
	}
	store.hasUnreachableCopy = store.HasFormerCopy()
	return store, nil
}

// loadSlot also asks for the write of an empty slot, whose last write may not be synced.
func (s *Store) loadSlot(index int) (needsWrite bool, _ error) {
	data := make([]byte, SlotBytes)
	defer clear(data)
	if err := s.device.ReadSlot(index, data); err != nil {
		return false, err
	}
	isIntact := hasValidChecksum(data)
	switch {
	case isIntact:
	case !hasSecretBytes(data):
		return !s.isReadOnly, nil
	case correctBitFlip(data):
		s.repairCount.Add(1)
	default:
		s.isDamaged[index] = true
		return false, nil
	}
	decoded, err := decodeRecord(data)
	if err == nil {
		s.setRecord(index, decoded)
	}
	return !s.isReadOnly && (!isIntact || decoded.isEmpty()), err
}

func writeSlot(device Device, index int, content *record) error {
	data := content.encode()
	defer clear(data)
	return device.WriteSlot(index, data)
}

func (s *Store) setRecord(index int, replacement record) {
	switch {
	case replacement.isEmpty():
	case slices.Contains(identitySlots, index):
		replacement.publicKey = make([]byte, ed25519.PublicKeySize)
		replacement.secret.Expose(func(seed []byte) {
			copy(replacement.publicKey, ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:])
		})
	default:
		replacement.publicKey = derivePublicKey(replacement.secret)
	}
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	s.records[index].secret.Destroy()
	s.records[index] = replacement
	s.writeCount.Store(max(s.writeCount.Load(), replacement.writeCount))
}

// writeRecord takes ownership of the record's secret.
func (s *Store) writeRecord(index int, replacement record) error {
	err := errReadOnly
	if !s.isReadOnly {
		replacement.writeCount = s.writeCount.Add(1) // A failed write may have reached the medium.
		err = writeSlot(s.device, index, &replacement)
		s.isDirty[index], s.isDamaged[index] = err != nil, false
	}
	if err != nil {
		replacement.secret.Destroy()
		return fmt.Errorf("write seal store slot %d: %w", index, err)
	}
	s.setRecord(index, replacement)
	return nil
}

// listOccupied returns those of slots that hold a key, oldest first.
func (s *Store) listOccupied(slots []int) []int {
	occupied := slices.DeleteFunc(slices.Clone(slots), func(index int) bool { return s.records[index].isEmpty() })
	slices.SortFunc(occupied, func(left, right int) int {
		return cmp.Compare(s.records[left].writeCount, s.records[right].writeCount)
	})
	return occupied
}

func (s *Store) eraseSlots(slots []int) error {
	for _, index := range slots {
		if err := s.writeRecord(index, record{}); err != nil {
			return err
		}
	}
	return nil
}

// eraseDirtySlots erases what failed writes left behind: a key whose creation or
// destruction did not complete.
func (s *Store) eraseDirtySlots() error { return s.eraseSlots(listMarkedSlots(s.isDirty)) }

// addRecord writes to an empty one of slots, a damaged one only if there is no other.
// It takes ownership of the secret.
func (s *Store) addRecord(slots []int, added record) (*record, error) {
	for _, isDamaged := range []bool{false, true} {
		for _, index := range slots {
			if s.records[index].isEmpty() && s.isDamaged[index] == isDamaged {
				return &s.records[index], s.writeRecord(index, added)
			}
		}
	}
	added.secret.Destroy()
	return nil, fmt.Errorf("seal store already holds %d keys: %w", len(slots), wire.ErrConflict)
}

// Type returns the kind of device, which the signer chain records.
func (s *Store) Type() receipt.StoreType { return s.storeType }

// RoundInterval returns the shortest time between seal rounds that a store of
// storeType sustains. A round makes two writes, so a TPM rated for 100,000
// writes lasts more than five years. An emulator stands in for a TPM.
func RoundInterval(storeType receipt.StoreType) time.Duration {
	if storeType != receipt.StoreFile {
		return time.Hour
	}
	return 500 * time.Millisecond
}

// WriteCount returns the number of slot writes in the store's lifetime. No slot on its medium has a higher count.
func (s *Store) WriteCount() uint64 { return s.writeCount.Load() }

// Reset destroys the seal keys, then the signing key, and leaves the store empty.
func (s *Store) Reset() error {
	defer s.collectGarbage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.eraseDirtySlots(); err != nil {
		return err
	}
	return s.eraseSlots(slices.Concat(listMarkedSlots(s.isDamaged), s.listOccupied(sealKeySlots), s.listOccupied(identitySlots)))
}

// Close wipes the keys in memory and releases the device.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReadOnly = true
	for index := range SlotCount {
		s.setRecord(index, record{})
	}
	s.closeFormerDevices()
	return s.device.Close()
}
