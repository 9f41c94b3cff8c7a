package steer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

func TestAClientStaysWideWhileItIsBusyAndThereIsABoundToThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wide WideClients
		for key := range uint64(2 * format.MaxWideClients) {
			wide.Note(compat.Client{Key: key}, compat.SpanAcks, true, time.Now())
		}
		if keys := wide.Keys(time.Now()); len(keys) != format.MaxWideClients {
			t.Errorf("%d are wide", len(keys))
		}
		time.Sleep(keptFor / 2)
		wide.Note(compat.Client{Key: 1}, keptAcks, false, time.Now())
		wide.Note(compat.Client{Key: 2}, compat.SpanAcks, false, time.Now())
		if time.Sleep(keptFor/2 + time.Second); !slices.Equal(wide.Keys(time.Now()), []uint32{1}) {
			t.Errorf("%v are still wide", wide.Keys(time.Now()))
		}
	})
}
