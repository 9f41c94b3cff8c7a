package api

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

func TestNoProducerCanGiveABatchTheMarkOfAnImportedOne(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
		draft.FirstSequence = -2
		expectCode(t, "the batch", s.dial().produce(produceRequest(13, "events", batchtest.Seal(draft)))[0].ErrorCode, kerr.InvalidRecord)
	})
}

// lockedMeanwhile has an import lock a topic after a change of its settings has been judged, and before that is made.
type lockedMeanwhile struct{ Admin }

func (a lockedMeanwhile) ConfigureTopic(ctx context.Context, id format.TopicID, edit func(map[string]string), dryRun bool) error {
	return a.Admin.ConfigureTopic(ctx, id, func(overrides map[string]string) {
		overrides[catalog.ImportLock], overrides[catalog.ImportSource] = "true", "kafka"
		edit(overrides)
	}, dryRun)
}

func TestAlterConfigsDoesNotLiftALockThatHasOvertakenIt(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.backend.Admin = lockedMeanwhile{s.backend.Admin}
		s.grant(auth.AlterConfigs, auth.Topic("events"))
		codes := s.loginAs("clerk").errorCodes(&kmsg.AlterConfigsRequest{Version: 2, Resources: []kmsg.AlterConfigsRequestResource{{
			ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "events",
			Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("60000")}},
		}}})
		if has := s.fake.TopicByName("events").Overrides; len(codes) > 0 || len(has) != 3 || has[catalog.ImportLock] != "true" {
			t.Errorf("it got %v, and left %v", codes, has)
		}
	})
}

func TestNoGapIsImportedAtAWriteVersionWhoseBuildsCallItDamage(t *testing.T) {
	for version, want := range map[format.Version]*kerr.Error{2: kerr.InvalidRecord, 3: nil} {
		inVirtualTime(t, Config{WriteVersion: func() format.Version { return version }}, func(t *testing.T, s *testServer) {
			lock := func(overrides map[string]string) { overrides[catalog.ImportLock] = "true" }
			if err := s.fake.ConfigureTopic(t.Context(), s.fake.TopicByName("events").ID, lock, false); err != nil {
				t.Fatal(err)
			}
			expectCode(t, "a spacer", s.dial().produce(produceRequest(12, "events", batch.Spacer(0, 9, -1)))[0].ErrorCode, want)
		})
	}
}
