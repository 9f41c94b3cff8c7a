package batch_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func TestPreviewsKeepTheStartOfEachEventUnderEveryCodec(t *testing.T) {
	huge := bytes.Repeat([]byte("x"), 9<<20) // enough to make decompression start again
	records := batchtest.Events([]byte("skipped"), []byte("short"), huge, nil, []byte("one too many"))
	records[1].Key, records[1].Headers = []byte("key"), []kmsg.Header{{Key: "from", Value: []byte("till")}}
	for codec := batch.Uncompressed; codec <= batch.Zstd; codec++ {
		got := batch.Previews(nil, batchtest.Seal(batchtest.Compress(batchtest.Draft(records...), codec)), 1, 3, 1024)
		if len(got) != 3 {
			t.Fatalf("codec %d: %d previews", codec, len(got))
		}
		if p := got[0]; p.Offset != 1 || p.Timestamp != batchtest.FirstTimestamp+1 ||
			string(p.Key.Start)+string(p.Value.Start)+string(p.Headers[0][1].Start) != "keyshorttill" {
			t.Errorf("codec %d: %+v", codec, p)
		}
		if cut := got[1].Value; len(cut.Start) > 1024 || cut.Length != int64(len(huge)) || got[2].Value.Length != -1 {
			t.Errorf("codec %d: %d of %d bytes, then %+v", codec, len(cut.Start), cut.Length, got[2])
		}
	}
}

func FuzzPreviews(f *testing.F) {
	f.Add([]byte(batchtest.Of([]byte("a"), nil)), int64(1))
	f.Add([]byte(batchtest.Seal(batchtest.Compress(batchtest.Draft(batchtest.Events([]byte("a"))...), batch.Gzip))), int64(0))
	f.Fuzz(func(t *testing.T, data []byte, from int64) {
		if got := batch.Previews(nil, data, from, 3, 64); len(got) > 3 {
			t.Errorf("%d previews", len(got))
		}
	})
}

func TestAFilterComparesWholeKeysAndEveryHeader(t *testing.T) {
	long := bytes.Repeat([]byte("k"), batch.MaxFilterBytes)
	records := batchtest.Events(nil, nil, nil, nil)
	records[0].Key, records[1].Key, records[2].Key = long[1:], long, append(long, 'k')
	records[3].Key, records[3].Headers = long, append(make([]kmsg.Header, 40), kmsg.Header{Key: "till", Value: long})
	for codec := batch.Uncompressed; codec <= batch.Zstd; codec++ {
		for want, filter := range map[string]batch.Filter{
			"[1 3]": {Key: long},
			"[3]":   {Header: &[2][]byte{[]byte("till"), long}},
			"[]":    {Key: long, Header: &[2][]byte{[]byte("till"), long[1:]}},
			"[0 1]": {Until: new(int64(batchtest.FirstTimestamp + 2))},
		} {
			var got []int64
			for _, p := range filter.Previews(nil, batchtest.Seal(batchtest.Compress(batchtest.Draft(records...), codec)), 0, 9, 64) {
				got = append(got, p.Offset)
			}
			if fmt.Sprint(got) != want {
				t.Errorf("codec %d: got offsets %v, want %s", codec, got, want)
			}
		}
	}
}
