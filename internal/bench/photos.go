package bench

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

// photoQueue holds the uploaded photos that have not been deleted, oldest first.
type photoQueue struct {
	mu     sync.Mutex
	photos []uploadedPhoto
}

type uploadedPhoto struct {
	model.Object
	uploadedAt time.Time
}

func (q *photoQueue) addPhoto(object model.Object) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.photos = append(q.photos, uploadedPhoto{object, time.Now()})
}

func (q *photoQueue) samplePhoto() (model.Object, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.photos) == 0 {
		return model.Object{}, false
	}
	return q.photos[rand.IntN(len(q.photos))].Object, true
}

// takeExpiredPhoto removes the oldest photo if it is older than lifetime.
func (q *photoQueue) takeExpiredPhoto(lifetime time.Duration) (model.Object, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.photos) == 0 || time.Since(q.photos[0].uploadedAt) < lifetime {
		return model.Object{}, false
	}
	oldest := q.photos[0]
	q.photos = q.photos[1:]
	return oldest.Object, true
}

// beginPhotoRead reads any photo of a live user, or uploads one if it finds none.
func (r *run) beginPhotoRead(op *operation, user uint32) {
	const maxAttempts = 8
	for range maxAttempts {
		if photo, found := r.photos.samplePhoto(); found && r.population.GetState(photo.User) == model.Live {
			r.beginRead(op, photo)
			op.Kind = report.PhotoRead
			return
		}
	}
	r.beginWrite(op, user, model.Photo, true)
}

// beginPhotoDeletion deletes an expired photo, or else one that was never written.
func (r *run) beginPhotoDeletion(op *operation, user uint32) {
	photo, found := r.photos.takeExpiredPhoto(r.config.PhotoLifetime)
	if !found {
		photo = model.Object{User: user, Class: model.Photo, Index: neverWrittenIndex}
	}
	r.beginDeletion(op, photo)
}
