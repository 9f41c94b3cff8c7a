package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// maxQueuedEntries is several seconds' worth, so that a slow disk does not hold clients back.
const maxQueuedEntries = 1 << 16

// minSuspension is more than the two clocks differ by otherwise.
const minSuspension = 10 * time.Millisecond

// A Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	// Began is the history's first entry.
	Began Entry

	origin  time.Time // Began.Wall, on this process's monotonic clock
	written chan error

	mu     sync.Mutex
	queue  chan Entry
	closed bool
	// wallOrigin is what the wall clock less the history's has lately been.
	wallOrigin time.Time
}

// Create starts a history with a Began entry.
func Create(path string, began Entry) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	began.Kind, began.Wall = Began, time.Now()
	r := newRecorder(file, began)
	r.Record(began)
	return r, nil
}

// Continue adds to a history that was closed.
func Continue(path string) (*Recorder, error) {
	for first, err := range Entries(path) {
		if err != nil {
			return nil, err
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return nil, err
		}
		return newRecorder(file, first), nil
	}
	return nil, fmt.Errorf("%s is empty", path)
}

func newRecorder(file *os.File, began Entry) *Recorder {
	r := &Recorder{
		Began: began, origin: time.Now().Add(-time.Since(began.Wall)), wallOrigin: began.Wall.Round(0),
		queue: make(chan Entry, maxQueuedEntries), written: make(chan error, 1),
	}
	go func() { r.written <- errors.Join(r.write(file), file.Close()) }()
	return r
}

func (r *Recorder) write(file io.Writer) (err error) {
	compressor, _ := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1)) // only bad options fail
	lines := json.NewEncoder(compressor)
	for e := range r.queue {
		err = cmp.Or(err, lines.Encode(e))
	}
	return cmp.Or(err, compressor.Close())
}

// Now is the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.origin).Truncate(time.Microsecond) }

// Record sets the entry's At, and returns it. Entries that come after Close are dropped.
func (r *Recorder) Record(e Entry) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	wall := time.Now() // read first, so that a wait for the processor does not look like a suspension
	e.At = r.Now()
	if r.closed {
		return e.At
	}
	if lost := wall.Sub(r.wallOrigin) - e.At; lost >= minSuspension {
		r.wallOrigin = r.wallOrigin.Add(lost)
		r.queue <- Entry{Kind: Suspended, At: e.At, Value: int64(lost)}
	}
	r.queue <- e
	return e.At
}

// Close completes the file.
func (r *Recorder) Close() error {
	r.mu.Lock()
	r.closed = true
	close(r.queue)
	r.mu.Unlock()
	return <-r.written
}

// Entries reads a history. An error ends it.
func Entries(path string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		defer file.Close()
		decompressor, _ := zstd.NewReader(file) // only bad options fail
		defer decompressor.Close()
		for lines := json.NewDecoder(decompressor); ; {
			var e Entry
			if err := lines.Decode(&e); err == io.EOF {
				return
			} else if err != nil {
				yield(Entry{}, fmt.Errorf("%s is not a complete history: %w", path, err))
				return
			}
			if !yield(e, nil) {
				return
			}
		}
	}
}
