package exporter

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"driftlog/internal/store"
)

// version is that of the ledger's records and the files' names.
const version = 1

// The first sorts before the second, so one line of a listing says how a partition's latest step stands.
const finishedSuffix, claimedSuffix = ".done", ".plan"

// A ledger is a topic's folder. Its records are below _export, which readers of tables pass over because of the underscore.
// They are never deleted: an exporter that woke from a long pause could then claim a step again, with another end.
type ledger struct {
	client   store.Client
	topic    string
	manifest manifest
}

// A manifest is what all exporters of a topic must agree on. The first of them writes it.
type manifest struct {
	Version  int      `json:"version"`
	TopicID  string   `json:"topic_id"`
	Columns  []Column `json:"columns"`
	Registry bool     `json:"registry"`
	// Starts are where the partitions began. One that was added later begins at 0.
	Starts []int64 `json:"starts"`
}

// A step is a range of one partition's offsets.
type step struct {
	From  int64 `json:"from"`
	Until int64 `json:"until"`
	// Deleted are the parts of a finished step that the topic no longer had.
	Deleted []step `json:"deleted,omitempty"`
	Nonce   string `json:"nonce,omitempty"`
}

func (l *ledger) manifestKey() string { return l.topic + "/_export/manifest.json" }

func (l *ledger) stepsPrefix(p int32) string { return fmt.Sprintf("%s/_export/%d/", l.topic, p) }

// stepKey sorts the latest first.
func (l *ledger) stepKey(p int32, s step, suffix string) string {
	return fmt.Sprintf("%s%019d%s", l.stepsPrefix(p), math.MaxInt64-s.From, suffix)
}

func (l *ledger) start(p int32) int64 {
	if int(p) < len(l.manifest.Starts) {
		return l.manifest.Starts[p]
	}
	return 0
}

// open returns [store.ErrNotFound] if the export has not begun.
func (l *ledger) open(ctx context.Context) error {
	if err := l.get(ctx, l.manifestKey(), &l.manifest); err != nil {
		return err
	} else if l.manifest.Version != version {
		return fmt.Errorf("%s has version %d, and this release of driftlog knows only %d", l.manifestKey(), l.manifest.Version, version)
	}
	return nil
}

// begin takes another exporter's manifest if that came first.
func (l *ledger) begin(ctx context.Context, m manifest) error {
	if _, err := l.putRecord(ctx, l.manifestKey(), m); err != nil {
		return err
	}
	return l.open(ctx)
}

// latest returns an empty step at the partition's start if there is none.
func (l *ledger) latest(ctx context.Context, p int32) (s step, finished bool, _ error) {
	list := store.Request{Op: store.List, Class: store.CatchUp, Key: l.stepsPrefix(p), Limit: 1}
	found, err := store.FirstWanted(ctx, l.client, list, store.Do(ctx, l.client, list), func(key string) bool {
		return strings.HasSuffix(key, finishedSuffix) || strings.HasSuffix(key, claimedSuffix)
	})
	if err != nil || found == nil {
		return step{From: l.start(p), Until: l.start(p)}, true, err
	}
	finished = strings.HasSuffix(found.Key, finishedSuffix)
	if err = l.get(ctx, found.Key, &s); err == nil && (s.Until <= s.From || !strings.HasPrefix(found.Key, l.stepKey(p, s, "."))) {
		err = refuse("%s is not the record that its name says", found.Key)
	}
	return s, finished, err
}

func (l *ledger) claim(ctx context.Context, p int32, s step) (won bool, _ error) {
	s.Nonce = rand.Text()
	return l.putRecord(ctx, l.stepKey(p, s, claimedSuffix), s)
}

// noteGaps comes before files that may lack events, since the step may be finished by an exporter that read it before they were deleted.
func (l *ledger) noteGaps(ctx context.Context, p int32, s step, gaps []step) error {
	if len(gaps) == 0 {
		return nil
	}
	s.Deleted, s.Nonce = gaps, ""
	_, err := l.putRecord(ctx, l.stepKey(p, s, fmt.Sprintf(".gap-%d", gaps[len(gaps)-1].Until)), s)
	return err
}

// finish says that all the step's files have appeared.
func (l *ledger) finish(ctx context.Context, p int32, s step) error {
	s.Nonce = ""
	_, err := l.putRecord(ctx, l.stepKey(p, s, finishedSuffix), s)
	return err
}

func (l *ledger) fileKey(p int32, s step, day int64) string {
	return fmt.Sprintf("%s/day=%s/%s-%d-%019d.parquet", l.topic, time.UnixMilli(day*dayMillis).UTC().Format(time.DateOnly), l.manifest.TopicID, p, s.From)
}

func (l *ledger) putFile(ctx context.Context, p int32, s step, day int64, file []byte) error {
	const magicBytes = len("PAR1") // all that is read back: any exporter's file will do
	key := l.fileKey(p, s, day)
	put := store.Request{Op: store.Claim, Class: store.Pack, Key: key, Body: [][]byte{file[:magicBytes], file[magicBytes:]}, Range: store.Range{Length: int64(magicBytes)}}
	return named("writing", key, store.Do(ctx, l.client, put).Err)
}

func (l *ledger) putRecord(ctx context.Context, key string, record any) (won bool, _ error) {
	body, _ := json.Marshal(record) // strings and numbers always encode
	result := store.Do(ctx, l.client, store.Request{Op: store.Claim, Class: store.Pack, Key: key, Body: [][]byte{append(body, '\n')}})
	return result.Won, named("writing", key, result.Err)
}

func (l *ledger) get(ctx context.Context, key string, record any) error {
	body, err := store.Do(ctx, l.client, store.Request{Op: store.Get, Class: store.CatchUp, Key: key}).Bytes()
	if err != nil {
		return named("reading", key, err)
	}
	if err := json.Unmarshal(body, record); err != nil {
		return refuse("%s is damaged: %w", key, err)
	}
	return nil
}

func named(doing, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", doing, key, err)
}
