package api

import (
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestTransactionsAreOfferedWhileTheCatalogsFirstSlotLands(t *testing.T) {
	var begun atomic.Bool // by the first look at the catalog
	config := Config{Unbegun: func() bool { return !begun.Swap(true) }, WriteVersion: oldestUntil(&begun)}
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		c := s.dialAs("kgo", "v1.22.4")
		begun.Store(false)
		found := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorType: transactionCoordinator, CoordinatorKey: "ledger"})
		expectCode(t, "FindCoordinator", found.ErrorCode, nil)
		begun.Store(false)
		versions := ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "kgo", ClientSoftwareVersion: "v1.22.4"})
		if len(versions.FinalizedFeatures) != 2 {
			t.Errorf("the features are %+v", versions.FinalizedFeatures)
		}
	})
}

func TestFindCoordinatorSurvivesARaiseOfTheWriteVersion(t *testing.T) {
	var raised atomic.Bool // by the first look at it
	inVirtualTime(t, Config{WriteVersion: oldestUntil(&raised)}, func(t *testing.T, s *testServer) {
		c := s.dial()
		raised.Store(false)
		ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorType: transactionCoordinator, CoordinatorKey: "ledger"})
	})
}

func oldestUntil(looked *atomic.Bool) func() format.Version {
	return func() format.Version {
		if looked.Swap(true) {
			return format.Newest
		}
		return format.Oldest
	}
}
