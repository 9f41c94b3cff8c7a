package s3

import (
	"log/slog"
	"strings"
	"testing"

	"driftlog/internal/format"
)

func TestOnlyARuleThatDoctorWouldFailIsReported(t *testing.T) {
	for key, harmful := range map[string]bool{
		format.SlotKey(0, format.Position{}): true, format.CatalogKey(1): true, format.HeartbeatKey(1): false, format.InvitationKey(1): false,
	} {
		var log strings.Builder
		newExpiryWatch(Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}).note(key, new(`expiry-date="Fri, 23 Dec 2050 00:00:00 GMT"`))
		if strings.Contains(log.String(), "loses events") != harmful {
			t.Errorf("for %s the log has %q", key, log.String())
		}
	}
}
