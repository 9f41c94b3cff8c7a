package recovery

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"driftlog/internal/audit"
	"driftlog/internal/format"
)

func TestSecurityFromFlagsOrAHeartbeatHasExactSubjects(t *testing.T) {
	certificates := format.Security{Certificates: true, TLS: true}
	for _, c := range []struct{ flags, offered format.Security }{{flags: certificates}, {offered: certificates}} {
		bucket := bucketWith(t, create)
		beat(t, bucket, 1, c.offered)
		_, client := recovered(t, bucket, Options{MaxLag: DefaultMaxLag, Security: c.flags})
		if got := catalogOf(t, client).Policy().Security(); !got.Certificates || !got.ExactSubjects {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

func TestPartitionsStillCountAgainstTheUsersWhoMadeThem(t *testing.T) {
	grow := func(first int32, maker string) format.CatalogChange {
		return format.CatalogChange{Action: format.GrowTopic, Topic: 1, FirstIndex: first, Lanes: []format.LaneID{0, 0}, Maker: maker}
	}
	raise := format.CatalogChange{Action: format.RaiseVersion, Version: format.Quotas.Since()}
	_, client := recovered(t, bucketWith(t, raise, create, grow(1, "User:ann"), grow(3, "User:bob"), grow(5, "User:ann")), Options{})
	got := catalogOf(t, client).Checkpoint().Topics[0]
	if want := []format.Maker{{User: "User:ann", Partitions: 4}, {User: "User:bob", Partitions: 2}}; !slices.Equal(got.Makers, want) || len(got.Lanes) != 7 {
		t.Errorf("got %+v", got)
	}
}

func TestTheAuditLogGoesOnAtItsOffsets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := bucketWith(t, create)
		for _, first := range []int64{0, 4} {
			slot := format.AuditSlot{First: first, Millis: 1, Records: [][]byte{[]byte(`"old"`), []byte(`"old"`)}}
			must(t, bucket.Put(t.Context(), format.AuditKey(first), [][]byte{slot.Encode()}))
		}
		_, client := recovered(t, bucket, Options{MaxLag: DefaultMaxLag})
		log, want := audit.ForCommand(client), []string{"old", "old", "audit.lost", "audit.lost", "old", "old", "cluster.recover", "cluster.recover"}
		defer log.Close()
		end, err := log.End(t.Context())
		if must(t, err); end != int64(len(want)) {
			t.Fatalf("the log ends at %d", end)
		}
		must(t, log.Each(t.Context(), 0, end, func(offset int64, record []byte) error {
			if !strings.Contains(string(record), want[offset]) {
				return errors.New(want[offset] + " has become " + string(record))
			}
			return nil
		}))
	})
}
