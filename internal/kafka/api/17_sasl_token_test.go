package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/oidc"
	"driftlog/internal/oidc/localoidc"
)

type providerInMemory struct{ *localoidc.Provider }

func (p providerInMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	p.ServeHTTP(w, r)
	return w.Result(), nil
}

// withTokens runs a test in virtual time, with tokens that last a minute, and the super users "root" and "boss".
func withTokens(t *testing.T, test func(*testing.T, *testServer, *localoidc.Provider)) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		p := localoidc.New("https://login.example", time.Minute)
		tokens := oidc.New(oidc.Settings{Issuer: p.Issuer, Audiences: []string{localoidc.Audience}}, providerInMemory{p}, slog.New(slog.DiscardHandler))
		go tokens.Run(t.Context())
		s.config.Guard = auth.NewGuard(auth.Config{Mechanisms: []string{auth.OAuthBearer, auth.Plain}, Tokens: tokens, Policy: s.fake.Policy, SuperUsers: []string{"User:root", "User:boss"}})
		test(t, s, p)
	})
}

func (c *rawClient) sendToken(header, token string) kmsg.Request {
	expectCode(c.t, "the handshake", ask[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.OAuthBearer}).ErrorCode, nil)
	req := &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte(header + "\x01auth=Bearer " + token + "\x01extension=1\x01\x01")}
	c.send(req)
	return req
}

func (c *rawClient) showToken(token string) *kmsg.SASLAuthenticateResponse {
	return receive[*kmsg.SASLAuthenticateResponse](c, c.sendToken("n,,", token))
}

func TestAConnectionIsServedForAsLongAsItsLatestTokenLasts(t *testing.T) {
	withTokens(t, func(t *testing.T, s *testServer, p *localoidc.Provider) {
		c, large := s.dial(), map[string]any{"groups": strings.Repeat("g", 11_000)}
		for _, idle := range []time.Duration{50 * time.Second, 5 * time.Minute, time.Minute} {
			if resp := c.showToken(p.Token("root", large)); resp.ErrorCode != 0 || resp.SessionLifetimeMillis != 60_000 {
				t.Fatalf("%+v", resp)
			}
			c.append(eventOf(1))
			time.Sleep(idle)
		}
		c.Write(c.frame(produceRequest(13, "events", eventOf(1)))) // which may not be read to its end
		c.expectClosed()
		next := s.dial()
		if next.showToken(p.Token("root", nil)); next.produce(produceRequest(13, "events", eventOf(1)))[0].BaseOffset != 3 {
			t.Error("an append was stored after its token had expired")
		}
	})
}

func TestARefusedTokenEndsTheConnectionAndSaysWhy(t *testing.T) {
	withTokens(t, func(t *testing.T, s *testServer, p *localoidc.Provider) {
		for _, try := range []struct {
			renews              bool
			header, token, want string
		}{
			{false, "n,,", p.Token("root", map[string]any{"aud": "billing"}), "another audience"},
			{false, "n,a=boss,", p.Token("root", nil), "another user's"},
			{false, "", p.Token("root", nil), "not a JWT"},
			{true, "n,,", p.Token("boss", nil), "another user's"},
			{false, "n,,", p.Token("root", map[string]any{"exp": 1}), "expired"},
		} {
			c := s.dial()
			if try.renews {
				c.showToken(p.Token("root", nil))
				expectCode(t, "a password after a token", c.tryLogin("root", testPassword), kerr.IllegalSaslState)
			}
			resp := receive[*kmsg.SASLAuthenticateResponse](c, c.sendToken(try.header, try.token))
			if resp.ErrorCode != kerr.SaslAuthenticationFailed.Code || !strings.Contains(*resp.ErrorMessage, try.want) {
				t.Fatalf("want %q: %+v", try.want, resp)
			}
			c.expectClosed()
		}
	})
}

// Clients give up when they are told that a login has failed.
func TestALateRenewalAndATokenThatCannotBeJudgedAreHungUpOn(t *testing.T) {
	withTokens(t, func(t *testing.T, s *testServer, p *localoidc.Provider) {
		late, token := s.dial(), p.Token("root", nil)
		late.showToken(token)
		time.Sleep(time.Minute)
		late.sendToken("n,,", token)
		late.expectClosed()

		p.Away.Store(true)
		p.Rotate()
		c := s.dial()
		c.sendToken("n,,", p.Token("root", nil))
		c.expectClosed()
	})
}

func TestAFetchKeepsItsCallerWhenARenewalBehindItFails(t *testing.T) {
	withTokens(t, func(t *testing.T, s *testServer, p *localoidc.Provider) {
		c := s.dial()
		c.showToken(p.Token("root", nil))
		c.append(eventOf(1))
		fetch, handshake := fetchRequestAt(12, 0), &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.OAuthBearer}
		// The second fetch runs only once the first reply has been read, and so after the failure.
		c.write(slices.Concat(c.frame(fetch), c.frame(fetch), c.frame(handshake), c.frame(&kmsg.SASLAuthenticateRequest{Version: 2})))
		synctest.Wait()
		for range 2 {
			if read := receive[*kmsg.FetchResponse](c, fetch).Topics[0].Partitions[0]; len(read.RecordBatches) == 0 {
				t.Errorf("%+v", read)
			}
		}
	})
}
