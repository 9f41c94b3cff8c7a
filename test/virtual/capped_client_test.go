//go:build synctests

package virtual_test

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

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
	withAndWithoutRestarts(t, func(p *scriptedPayer, mayRestart func()) {
		mayRestart()
		p.write(0, 0, kerr.InvalidTxnState)
		p.add(1)
		mayRestart()
		p.write(0, 0, kerr.InvalidTxnState)
		p.wantEmpty(0)
		p.write(1, 0, nil)
		p.end(kgo.TryCommit, kerr.InvalidTxnState) // it has lost a batch
	})
}

// Otherwise a capped client, whose events are refused, would still commit the offsets of its input.
func TestAFirstTransactionsOffsetsOfTheOldProtocolAreRefusedWithoutAnAdd(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.sendOffset(kerr.UnknownProducerID)
		p.end(kgo.TryCommit, nil)
		if offsets, err := p.Admin().FetchOffsets(t.Context(), "readers"); err != nil || len(offsets) > 0 {
			t.Errorf("the group has %v: %v", offsets, err)
		}
	})
}
