//go:build clients

package clients

import (
	"net/http/httptest"
	"testing"
	"time"

	"driftlog/internal/oidc/localoidc"
)

// The provider's key changes after the first logins, so clients go on only with new tokens, and nodes only with new keys.
func TestClientsGetTokensFromAProviderAndOutliveThem(t *testing.T) {
	const lifetime = 30 * time.Second
	forEachOf(t, []Client{Java, Librdkafka}, func(t *testing.T, client Client) {
		server := httptest.NewUnstartedServer(nil)
		provider := localoidc.New("http://"+server.Listener.Addr().String(), lifetime)
		server.Config.Handler = provider
		server.Start()
		defer server.Close()
		s := newSecureRig(t, "--sasl", "oauthbearer", "--oidc-issuer", provider.Issuer, "--oidc-audience", localoidc.Audience)
		s.acls("--add", "--allow-principal", "User:ledger", "--producer", "--consumer", "--topic", s.name, "--group", s.name)
		settings := client.WithOIDC(s.ca.File, provider.Issuer+"/token", "ledger", password)
		if client.isJava() {
			// Java gives up for good if it dials with an expired token. By default it would fetch the next one only 4.5 s before that, and a busy JVM can be later.
			settings["sasl.login.refresh.window.factor"] = "0.5"
		}
		producer, member := s.startProducer(client, settings), s.startConsumer(client, settings)
		stopSending := s.keepSending(producer, Load{Name: "paid", PerSecond: 20, ValueBytes: valueBytes})
		s.waitFor("an event to be read", func() bool { return len(member.all(Event)) > 0 })
		provider.Rotate()
		expired := time.Now().Add(lifetime + time.Second)
		s.waitFor("the first tokens to expire", func() bool { return time.Now().After(expired) })
		acks := s.finish(producer, stopSending())
		s.waitToRead(acks, member)
		s.stop(member)
		s.wantStored(len(acks))
	})
}
