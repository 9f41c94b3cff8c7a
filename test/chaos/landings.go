package chaos

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
)

// commitRecordKind opens the key of a group's commit: see internal/coordinator/group/records.go.
const commitRecordKind = 2

// landings records what reaches the store, from the copy that the store itself makes of each segment. No node has a say in it.
type landings struct {
	*session
	dir string
	// unrecorded are the topics whose events have no keys, and are too many to decode for nothing.
	unrecorded map[format.TopicID]bool
}

func newLandings(s *session, runDir string) (l *landings, storeFlags []string, err error) {
	l = &landings{session: s, dir: filepath.Join(runDir, "landed"), unrecorded: map[format.TopicID]bool{}}
	return l, []string{"--copy-dir", l.dir, "--copy-keys", "/segments/"}, os.MkdirAll(l.dir, 0o755)
}

// watch goes on until the returned function is called, which waits until all that has landed is recorded.
func (l *landings) watch(must func(error) bool) (finish func() error) {
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		for sleep(ctx, retryPause) && must(l.takeCopies()) {
		}
		close(stopped)
	}()
	return func() error {
		stop()
		<-stopped
		return l.takeCopies()
	}
}

func (l *landings) takeCopies() error {
	now := l.Now() // first, so that a delay between the two readings cannot make a put seem late
	began := localstore.MachineClock() - now
	return localstore.TakeCopies(l.dir, func(at time.Duration, object []byte) { l.recordSegment(at-began, object) })
}

// recordSegment passes over seals and trials. It passes over a damaged segment too, whose acks are then false.
func (l *landings) recordSegment(at time.Duration, object []byte) {
	segment, err := format.DecodeSegment(object)
	if err != nil {
		return
	}
	body, err := format.SegmentBody(object, segment.Lane, segment.At)
	if err != nil {
		return
	}
	e := history.Entry{Kind: history.Landed, Asked: at, Text: format.SlotKey(segment.Lane, segment.At)}
	for _, run := range segment.Runs {
		e.Events, body = append(e.Events, l.eventsIn(run, body[:run.Bytes])...), body[run.Bytes:]
	}
	if len(e.Events) > 0 {
		l.Record(e)
	}
	for _, record := range segment.ShardRecords {
		key, value := format.NewDecoder([]byte(record.Key)), format.NewDecoder(record.Value)
		if len(record.Value) > 0 && key.Uint() == commitRecordKind {
			value.Uint() // the record's version
			l.Record(history.Entry{Kind: history.Landed, Asked: at, Group: l.labelOf(key.Text()), Partition: key.Partition().Index, Offset: value.Int()})
		}
	}
}

func (l *landings) eventsIn(run format.Run, batches []byte) (events []history.EventID) {
	if l.unrecorded[run.Partition.Topic] {
		return nil
	}
	fetched, _, _ := batch.Take(nil, batches, len(batches), false) // without merged batches' rows
	records, _ := recordsIn(slices.Concat(fetched...), 0)          // what does not decode has not landed
	for _, record := range records {
		if record.Key == nil {
			l.unrecorded[run.Partition.Topic] = true
			break
		}
		events = append(events, idOfKey(record.Key))
	}
	return events
}
