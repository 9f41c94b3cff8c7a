package relay

import (
	"bufio"
	"bytes"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

func TestAnAnswerMayHaveMoreRootsThanFitInAFrame(t *testing.T) {
	root := &format.Root{}
	for i := range int64(3 * 127) {
		root.Refs = append(root.Refs, format.Ref{
			Level: format.SectionLevel, At: 1 << 27, Length: 1 << 16, Base: i << 40, End: (i + 1) << 40, Bytes: 1 << 50, MaxTimestamp: i << 50, Stamp: i << 50,
		})
	}
	for _, count := range []int{0, updatesPerFrame, 4000} {
		updates := make([]update, count)
		for i := range updates {
			updates[i] = update{extent: lane.Extent{Root: root}, newRoot: true}
		}
		var wire bytes.Buffer
		if err := WriteAnswer(bufio.NewWriter(&wire), updates, format.Newest); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadAnswer(&wire, format.Newest); err != nil || len(got) != count || wire.Len() > 0 {
			t.Errorf("%d updates came as %d, with %d bytes left: %v", count, len(got), wire.Len(), err)
		}
	}
}
