package bench

import (
	"crypto/md5"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

const (
	maxRangeBytes = 64 << 10
	// neverWrittenIndex is beyond the objects of any run.
	neverWrittenIndex = 1 << 30
)

// operation is one request with the model state needed to check its answer.
type operation struct {
	report.Sample
	deadline time.Time
	// err is the reason for a miss.
	err error

	object model.Object
	// hadReceipt is set if the user's receipt arrived before the request began.
	hadReceipt bool

	// version is Absent unless the operation is a put or deletion of a known object.
	version      model.Version
	expectedETag [2 * md5.Size]byte

	snapshot       model.ReadSnapshot
	offset, length int

	listingClock model.Clock
	// nextIndex starts a listing's next page.
	nextIndex uint32
	// listedIndexes and presences are reusable memory.
	listedIndexes []uint32
	presences     []model.Presence

	// bucket is what a sign-up creates.
	bucket string
}

func (r *run) beginOperation(op *operation, kind report.Kind, object model.Object) {
	op.Kind, op.object, op.IsOverwrite, op.version = kind, object, false, model.Absent
	op.hadReceipt = r.population.GetState(object.User) == model.ReceiptIssued
}

func (r *run) beginWrite(op *operation, user uint32, class model.Class, preferNew bool) {
	object, version := r.objects.BeginWrite(user, class, preferNew)
	r.beginPut(op, object, version)
}

func (r *run) beginPut(op *operation, object model.Object, version model.Version) {
	kind := report.Write
	if object.Class == model.Photo {
		kind = report.Photo
	}
	r.beginOperation(op, kind, object)
	op.version, op.IsOverwrite = version, version > 1
	if object.Class == model.Note && !op.IsOverwrite {
		r.createdNoteBytes.Add(int64(r.values.GetSize(object)))
	}
}

func (r *run) beginDeletion(op *operation, object model.Object) {
	r.beginOperation(op, report.Delete, object)
	op.version = r.objects.BeginDeletion(object)
}

func (r *run) beginRead(op *operation, object model.Object) {
	r.beginOperation(op, report.Read, object)
	r.objects.BeginRead(object, &op.snapshot)
	op.offset, op.length = 0, r.values.GetSize(object)
}

// beginRangeRead selects a random range that is long enough to identify a version.
// Only the header identifies a version of an earlier run.
func (r *run) beginRangeRead(op *operation, object model.Object) {
	r.beginRead(op, object)
	op.Kind = report.Range
	if op.offset = rand.IntN(op.length - model.MinValueBytes + 1); op.offset < model.MinValueBytes || r.isReused(object) {
		op.offset = 0
	}
	op.length = model.MinValueBytes + rand.IntN(min(op.length-op.offset, maxRangeBytes)-model.MinValueBytes+1)
}

// beginListing lists one page of the user's objects of the class, from first.
func (r *run) beginListing(op *operation, first model.Object) {
	r.beginOperation(op, report.List, first)
	op.listingClock = r.objects.BeginListing(first.User)
}

func beginSignup(op *operation, bucket string) {
	op.Kind, op.bucket, op.hadReceipt, op.version = report.Signup, bucket, false, model.Absent
}

// primaryMix draws the requests for notes of one worker.
type primaryMix struct {
	run        *run
	sampleRank func() int
	// newObjectCredit offsets the first write to a user, which cannot be an
	// overwrite, so that the total reaches Workload.OverwriteFraction.
	newObjectCredit float64
}

func (m *primaryMix) beginOperation(op *operation) {
	r := m.run
	user := r.population.SampleUser(m.sampleRank)
	draw := rand.Float64()
	if draw >= r.config.ReadFraction+r.config.ListFraction+r.config.DeleteFraction {
		if r.config.MaxTotalNoteBytes == 0 || r.createdNoteBytes.Load() < r.config.MaxTotalNoteBytes/int64(r.config.ShardCount) {
			m.newObjectCredit += 1 - r.config.OverwriteFraction
		}
		if r.beginWrite(op, user, model.Note, m.newObjectCredit >= 1); !op.IsOverwrite {
			m.newObjectCredit--
		}
		return
	}
	object := model.Object{User: user, Index: rand.Uint32N(max(r.objects.CountObjects(user, model.Note), 1))}
	switch {
	case draw < r.config.ListFraction:
		r.beginListing(op, model.Object{User: user})
	case draw < r.config.ListFraction+r.config.DeleteFraction:
		r.beginDeletion(op, r.pickNoteToDelete(user))
	case rand.Float64() < r.config.RangeFraction:
		r.beginRangeRead(op, object)
	default:
		r.beginRead(op, object)
	}
}

// pickNoteToDelete returns a note that this run created. Without one it returns a note that
// is never written, because the model cannot order a deletion before an object's first write.
func (r *run) pickNoteToDelete(user uint32) model.Object {
	firstIndex, endIndex := uint32(0), r.objects.CountObjects(user, model.Note)
	if r.config.ReusesObjects {
		firstIndex = r.names.sharedNoteCount
	}
	if endIndex <= firstIndex {
		return model.Object{User: user, Index: neverWrittenIndex}
	}
	return model.Object{User: user, Index: firstIndex + rand.Uint32N(endIndex-firstIndex)}
}
