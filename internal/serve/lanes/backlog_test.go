package lanes

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
)

func TestANewOwnerLogsItsFirstEventsOnce(t *testing.T) {
	var log strings.Builder
	b, logger := backlog{began: time.Minute, clockMillis: 5000}, slog.New(slog.NewTextHandler(&log, nil))
	for _, ms := range []time.Duration{250, 1600, 1700} {
		b.note(time.Minute+ms*time.Millisecond, &format.Segment{ClockMillis: 5220, Runs: []format.Run{{Count: 900}, {Count: 300}}}, logger)
	}
	if got := log.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, `put="[0 1200 0 `) || !strings.Contains(got, `committed="[0 0 1200 0 `) {
		t.Errorf("it logged %s", got)
	}
}
