package catalog

import "testing"

func TestRetentionWaitsForTheCutover(t *testing.T) {
	settings := Settings{Deletes: true, RetentionMillis: 10_000, RetentionBytes: 1 << 20, Importing: true}
	if r := settings.Retention(); r.Millis != Unlimited || r.Bytes != Unlimited {
		t.Errorf("a topic that is being imported has %+v", r)
	}
}
