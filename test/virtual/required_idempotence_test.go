//go:build synctests

package virtual_test

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

func TestAClusterThatRequiresIdempotenceRefusesOtherProducersInEveryTopic(t *testing.T) {
	const name = "require.idempotence"
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3)
		if _, err := c.Client().Admin().CreateTopic(t.Context(), 1, -1, map[string]*string{name: new("false")}, orders); err != nil {
			t.Fatal(err)
		}
		want := func(when, shown string, refusal error) {
			t.Helper()
			if err := c.Client(kgo.DisableIdempotentWrite()).ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr(); !errors.Is(err, refusal) {
				t.Errorf("%s, a producer without idempotence gets %v", when, err)
			}
			if err := c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr(); err != nil {
				t.Errorf("%s, an idempotent one gets %v", when, err)
			}
			admin := c.Client().Admin()
			cluster, err := admin.BrokerMetadata(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			described, err := admin.DescribeBrokerConfigs(t.Context(), cluster.Controller)
			if err != nil {
				t.Fatal(err)
			}
			var values string
			for _, setting := range described[0].Configs {
				if setting.Key == name {
					values += setting.MaybeValue()
				}
			}
			if values != shown {
				t.Errorf("%s, a broker shows %q", when, values)
			}
		}
		alter := func(op kadm.IncrementalOp) {
			t.Helper()
			if done, err := c.Client().Admin().AlterBrokerConfigs(t.Context(), []kadm.AlterConfig{{Op: op, Name: name, Value: new("TRUE")}}); err != nil || done[0].Err != nil {
				t.Fatal(err, done)
			}
		}
		want("by default", "false", nil)
		alter(kadm.SetConfig)
		want("once it is set", "true", kerr.InvalidRecord)
		c.KillAll()
		c.Start(3)
		c.Owner(orders, 0)
		want("with new nodes", "true", kerr.InvalidRecord)
		alter(kadm.DeleteConfig)
		want("once it is removed", "false", nil)
	})
}
