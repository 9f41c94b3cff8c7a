//go:build synctests

package virtual_test

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

func TestAFranzGoThatIsCappedBelowOwnEpochsIsNotToldOfThem(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		for limit, want := range map[*kversion.Versions]bool{kversion.V3_7_0(): false, kversion.V4_0_0(): true} {
			greeting := kmsg.NewPtrApiVersionsRequest()
			greeting.ClientSoftwareName, greeting.ClientSoftwareVersion = "kgo", "v1.20.7"
			versions, err := greeting.RequestWith(t.Context(), c.Client(kgo.MaxVersions(limit), kgo.SoftwareNameAndVersion("kgo", "v1.20.7")))
			if err != nil {
				t.Fatal(err)
			}
			told := slices.ContainsFunc(versions.FinalizedFeatures, func(f kmsg.ApiVersionsResponseFinalizedFeature) bool { return f.Name == "transaction.version" })
			if told != want {
				t.Errorf("ApiVersions v%d has the features %v", versions.Version, versions.FinalizedFeatures)
			}
		}
	})
}

func TestAFirstTransactionsBatchOfTheOldProtocolIsRefusedWithoutAnAdd(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		var got error
		c.Await("a final answer", func() bool {
			code, err := p.produce(0, 0)
			if err == nil {
				got = kerr.ErrorForCode(code())
			}
			return err == nil && !kerr.IsRetriable(got)
		})
		if got == nil {
			known.Shows(t, "capped-franz-go", "the batch is acknowledged")
		} else if got != kerr.InvalidTxnState {
			t.Errorf("the batch gets %v", got)
		}
	})
}
