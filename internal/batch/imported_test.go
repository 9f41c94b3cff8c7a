package batch_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func TestOnlyASoundPositionedBatchIsTakenAndNeverAsAProducers(t *testing.T) {
	const positioned, transactional, control = -2, 0x10, 0x20
	for name, c := range map[string]struct {
		change func(*kmsg.RecordBatch)
		want   error
	}{
		"whole":                         {func(*kmsg.RecordBatch) {}, nil},
		"a producer's":                  {func(d *kmsg.RecordBatch) { d.ProducerID = -1 }, batch.ErrInvalid},
		"a gap after its last event":    {func(d *kmsg.RecordBatch) { d.LastOffsetDelta++ }, batch.ErrInvalid},
		"an event past its last offset": {func(d *kmsg.RecordBatch) { d.LastOffsetDelta-- }, batch.ErrInvalid},
		"no event":                      {func(d *kmsg.RecordBatch) { d.NumRecords, d.Records = 0, nil }, batch.ErrCorrupt},
		"a negative offset":             {func(d *kmsg.RecordBatch) { d.FirstOffset = -1 }, batch.ErrCorrupt},
		"in a transaction":              {func(d *kmsg.RecordBatch) { d.Attributes = transactional }, batch.ErrCorrupt},
		"a marker that is no spacer":    {func(d *kmsg.RecordBatch) { d.Attributes = transactional | control }, batch.ErrInvalid},
	} {
		draft := batchtest.Draft(kmsg.Record{OffsetDelta: 3}, kmsg.Record{OffsetDelta: 7})
		draft.ProducerID, draft.LastOffsetDelta = positioned, 7
		c.change(&draft)
		if _, err := batch.ExaminePositioned(batchtest.Seal(draft)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}

	whole, err := batch.Position(batchtest.Of([]byte("a")), 0)
	for _, b := range []batch.Batch{whole, batch.Spacer(5, 5+batch.MaxSpan, -1), batch.Spacer(0, 1, 7)} {
		if _, refusal := batch.ExaminePositioned(b); err != nil || refusal != nil {
			t.Fatal(err, refusal)
		}
		if _, _, err := batch.Validate(slices.Clone(b), len(b)); err == nil {
			t.Error("a positioned batch passes for a producer's")
		}
		if b.Settle(); b.Positioned() || !b.Imported() || b.Idempotent() || b.CheckBytes() != nil {
			t.Errorf("settled, it is %x", b)
		}
	}
}
