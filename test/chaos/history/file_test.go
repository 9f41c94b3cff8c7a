package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func readAll(path string) (entries []Entry, err error) {
	for e, err := range Entries(path) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func record(t *testing.T, r *Recorder, err error, e Entry) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	r.Record(e)
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestAHistoryIsContinuedOnTheSameClock(t *testing.T) {
	path, events := filepath.Join(t.TempDir(), "history"), []EventID{NewEventID(1<<31, 7), Torn}
	r, err := Create(path, Entry{Text: "run"})
	record(t, r, err, Entry{Kind: Read, Events: events})
	r, err = Continue(path)
	record(t, r, err, Entry{Kind: AuditEnd})

	got, err := readAll(path)
	if err != nil || len(got) != 3 || r.Began.Text != "run" || !slices.Equal(got[1].Events, events) || got[2].At < got[1].At {
		t.Errorf("read back %+v, %v", got, err)
	}
}

func TestAHistoryThatWasCutShortIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	r, err := Create(path, Entry{})
	record(t, r, err, Entry{Kind: Loaded})
	whole, _ := os.ReadFile(path)
	if err := os.WriteFile(path, whole[:len(whole)-10], 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := readAll(path); err == nil {
		t.Error("it passes for a complete one")
	}
}

func TestAStepOfTheWallClockIsRecordedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	r, err := Create(path, Entry{})
	if err == nil {
		r.wallOrigin = r.wallOrigin.Add(-time.Hour)
		r.Record(Entry{Kind: Sent})
	}
	record(t, r, err, Entry{Kind: Acked})
	entries, err := readAll(path)
	var lost time.Duration
	for _, e := range entries {
		lost += time.Duration(e.Value)
	}
	if err != nil || entries[1].Kind != Suspended || lost.Round(time.Hour) != time.Hour {
		t.Errorf("the history is %+v: %v", entries, err)
	}
}
