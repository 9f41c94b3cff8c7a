package localstore

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
)

// An object is one immutable version of a key's bytes.
type object struct {
	name       string // "bucket/key"; a bare "bucket" records that the bucket was created
	serial     int64  // rises with every put
	modifiedMs int64
	size       int64
	inMemory   *payload // nil on disk
}

// etag has the form of a multipart upload's, which no client takes for an MD5 of the bytes.
func (o *object) etag() string { return fmt.Sprintf(`"%032x-1"`, o.serial) }

func (o *object) modified() time.Time { return time.UnixMilli(o.modifiedMs).UTC() }

// A medium keeps objects' bytes. What save and remove did is durable when they return.
type medium interface {
	save(*object, *payload) error
	open(*object) (content, error)
	remove(*object) error
	close(held []*object) error
}

// A content stays readable until it is released, even if its object is removed meanwhile.
type content interface {
	writeRange(w io.Writer, offset, length int64) error
	free()
}

type memory struct{}

func (memory) save(o *object, p *payload) error {
	p.retain()
	o.inMemory = p
	return nil
}

func (memory) open(o *object) (content, error) {
	o.inMemory.retain()
	return o.inMemory, nil
}

func (memory) remove(o *object) error {
	o.inMemory.free()
	return nil
}

func (memory) close(held []*object) error {
	for _, o := range held {
		o.inMemory.free()
	}
	return nil
}

// objects is a linearizable, ordered map of objects. Operations on one name take turns, and the
// index changes only after the medium has, so nothing is seen before it is durable.
type objects struct {
	medium medium
	turns  turns
	serial atomic.Int64

	mu    sync.RWMutex
	index btree.Map[string, *object]
	bytes int64
}

func newObjects(m medium, found []*object) *objects {
	s := &objects{medium: m}
	// Starting from the time keeps an ETag from coming back after its object was deleted.
	serial := time.Now().UnixNano()
	for _, o := range found {
		s.index.Load(o.name, o)
		s.bytes += o.size
		serial = max(serial, o.serial)
	}
	s.serial.Store(serial)
	return s
}

// head returns nil if there is no such object.
func (s *objects) head(name string) *object {
	s.mu.RLock()
	defer s.mu.RUnlock()
	o, _ := s.index.Get(name)
	return o
}

func (s *objects) get(name string) (*object, content, error) {
	defer s.turns.take(name)()
	o := s.head(name)
	if o == nil {
		return nil, nil, errNoSuchKey
	}
	c, err := s.medium.open(o)
	return o, c, err
}

// put stores p if the object that it would replace, which may be nil, meets the condition.
func (s *objects) put(name string, p *payload, now time.Time, when condition) (*object, error) {
	defer s.turns.take(name)()
	old := s.head(name)
	if err := when.check(old); err != nil {
		return nil, err
	}
	o := &object{name: name, serial: s.serial.Add(1), modifiedMs: now.UnixMilli(), size: p.size()}
	if err := s.medium.save(o, p); err != nil {
		return nil, err
	}
	s.replace(old, o)
	if old == nil {
		return o, nil
	}
	return o, s.medium.remove(old)
}

func (s *objects) delete(name string) error {
	defer s.turns.take(name)()
	old := s.head(name)
	if old == nil {
		return nil
	}
	if err := s.medium.remove(old); err != nil {
		return err
	}
	s.replace(old, nil)
	return nil
}

// replace swaps two versions of one name in the index. Either may be nil.
func (s *objects) replace(old, next *object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old != nil {
		s.index.Delete(old.name)
		s.bytes -= old.size
	}
	if next != nil {
		s.index.Set(next.name, next)
		s.bytes += next.size
	}
}

// A page is part of a listing. Its names are whole, bucket included.
type page struct {
	objects   []*object
	prefixes  []string
	last      string
	truncated bool
}

// list returns up to limit objects and common prefixes that sort after the name after.
func (s *objects) list(prefix, delimiter, after string, limit int) (p page) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	cursor := s.index.Iter()
	more := cursor.Seek(max(prefix, after))
	for more && strings.HasPrefix(cursor.Key(), prefix) {
		name, o := cursor.Key(), cursor.Value()
		if i := strings.Index(name[len(prefix):], delimiter); delimiter != "" && i >= 0 {
			name, o = name[:len(prefix)+i+len(delimiter)], nil
			more = cursor.Seek(name + "\xff") // past the common prefix: keys are UTF-8, which has no 0xff
		} else {
			more = cursor.Next()
		}
		switch {
		case name <= after:
			continue
		case len(p.objects)+len(p.prefixes) == limit:
			p.truncated = limit > 0
			return p
		case o == nil:
			p.prefixes = append(p.prefixes, name)
		default:
			p.objects = append(p.objects, o)
		}
		p.last = name
	}
	return p
}

func (s *objects) held() (count, bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return int64(s.index.Len()), s.bytes
}

func (s *objects) close() error {
	s.mu.Lock()
	held := s.index.Values()
	s.index.Clear()
	s.mu.Unlock()
	return s.medium.close(held)
}

// turns lets one operation at a time work on a name, while other names go on.
type turns struct {
	mu   sync.Mutex
	busy map[string]chan struct{}
}

func (t *turns) take(name string) (finish func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.busy[name] != nil {
		earlier := t.busy[name]
		t.mu.Unlock()
		<-earlier
		t.mu.Lock()
	}
	if t.busy == nil {
		t.busy = map[string]chan struct{}{}
	}
	done := make(chan struct{})
	t.busy[name] = done
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.busy, name)
		close(done)
	}
}
