package main

import (
	"fmt"
	"io"
	"testing"
	"time"

	"driftlog/test/clients"
)

func TestTheRecordFindsEachKindOfWrongAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		acked, read []int64 // the offsets of a producer's two events
		sound       bool
	}{
		"sound":     {[]int64{0, 1}, []int64{0, 1}, true},
		"inferred":  {[]int64{clients.InferredAck, 1}, []int64{0, 1}, true},
		"moved":     {[]int64{0, 1}, []int64{0, 2}, false},
		"reordered": {[]int64{1, 0}, []int64{1, 0}, false},
		"lost":      {[]int64{0, 1}, []int64{0}, false},
		"gap":       {[]int64{0, 2}, []int64{0, 2}, false},
	} {
		r := newRecord(time.Time{})
		for n, offset := range c.acked {
			r.sent(fmt.Sprint(n), &event{number: n})
			r.answered(clients.Report{Kind: clients.Ack, Key: fmt.Sprint(n), Offset: offset})
		}
		for _, kind := range kinds {
			for n, offset := range c.read {
				r.consumed(kind.Name, clients.Report{Kind: clients.Event, Key: fmt.Sprint(n), Offset: offset})
			}
		}
		if err := r.report(io.Discard); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}
