//go:build synctests

package virtual_test

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/oauth"

	"driftlog/internal/auth"
	"driftlog/internal/node"
	"driftlog/internal/oidc"
	"driftlog/internal/oidc/localoidc"
	"driftlog/test/virtual"
)

type dials struct{ atomic.Int32 }

func (d *dials) OnBrokerConnect(kgo.BrokerMetadata, time.Duration, net.Conn, error) { d.Add(1) }

func TestFranzGoKeepsItsConnectionsWhileTokensExpireAndKeysAreRotated(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const lifetime = 20 * time.Second
		provider, host := localoidc.New("http://127.0.0.1", lifetime), c.Network.Host(netip.MustParseAddr("127.0.0.1"))
		listener, err := host.Listen("127.0.0.1:80")
		need(t, err)
		defer host.Kill()
		go http.Serve(listener, provider)
		c.Start(1, func(config *node.Config) {
			config.Security = node.Security{
				Mechanisms: []string{auth.OAuthBearer}, SuperUsers: []string{"ann"},
				OIDC: oidc.Settings{Issuer: provider.Issuer, Audiences: []string{localoidc.Audience}},
			}
		})
		c.ClientOptions = []kgo.Opt{kgo.SASL(oauth.Oauth(func(context.Context) (oauth.Auth, error) {
			return oauth.Auth{Token: provider.Token("ann", nil)}, nil
		}))}
		c.CreateTopic(orders, 1)
		var dialled dials
		client := c.Client(kgo.WithHooks(&dialled), kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics(orders), kgo.DefaultProduceTopic(orders))
		for i := range int64(20) {
			need(t, client.ProduceSync(t.Context(), &kgo.Record{}).FirstErr())
			fetches := client.PollFetches(t.Context())
			if need(t, fetches.Err(), client.CommitUncommittedOffsets(t.Context())); fetches.NumRecords() != 1 || fetches.Records()[0].Offset != i {
				t.Fatalf("in place of event %d it read %v", i, fetches.Records())
			}
			provider.Withdraw()
			provider.Rotate()
			if time.Sleep(lifetime / 4); i == 0 {
				dialled.Store(0)
			}
		}
		if dialled.Load() > 0 {
			t.Errorf("it had to connect %d more times", dialled.Load())
		}
	})
}
