package forward

import (
	"bytes"
	"testing"

	"driftlog/internal/cluster"
	"driftlog/internal/lane"
)

func FuzzFrames(f *testing.F) {
	f.Add(cluster.Frame(outcome{1, 2, 3, lane.ErrDuplicate}.encode))
	f.Add(cluster.Frame(request{id: 1, batch: make([]byte, 61)}.encode))
	f.Fuzz(func(_ *testing.T, frame []byte) {
		_, _ = readAll(bytes.NewReader(frame), decodeRequest)
		_, _ = readAll(bytes.NewReader(frame), decodeOutcome)
	})
}
