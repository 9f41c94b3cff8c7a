package e2e

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftlog/internal/auth/localca"
	"driftlog/internal/oidc/localoidc"
	"driftlog/internal/tools/localcluster"
)

func startProvider(t *testing.T, ca *localca.CA) *localoidc.Provider {
	issued, err := ca.Issue("provider")
	must(t, err)
	server := httptest.NewUnstartedServer(nil)
	provider := localoidc.New("https://"+server.Listener.Addr().String(), time.Hour)
	server.Config.Handler, server.TLS = provider, &tls.Config{Certificates: []tls.Certificate{issued.Certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return provider
}

func TestAClusterOfTokensTakesNoPasswordAndNoWeakerNode(t *testing.T) {
	s := &secured{t: t, ctx: begin(t)}
	var err error
	s.ca, err = localca.New(t.TempDir())
	must(t, err)
	provider, node := startProvider(t, s.ca), s.issue("node")
	encrypted := " --tls-cert " + node.File + " --tls-key " + node.File
	byToken := encrypted + " --sasl oauthbearer --super-users root --oidc-audience driftlog --oidc-issuer " + provider.Issuer + " --oidc-ca " + s.ca.File
	s.Cluster = startCluster(s.ctx, t, localcluster.Config{InMemory: true, Nodes: 1, Door: true, Node: localcluster.Options{Flags: strings.Fields(byToken + " --log-level=debug")}})
	bucket := " --store " + s.StoreURL + " --s3-endpoint " + s.StoreEndpoint
	with := func(token string) string {
		file := filepath.Join(t.TempDir(), "token")
		must(t, os.WriteFile(file, []byte(token+"\r\n"), 0o600))
		return " --brokers " + s.Seeds()[0] + " --token-file " + file
	}
	roots, stale := provider.Token("root", nil), provider.Token("root", map[string]any{"exp": 1})
	root, ann := with(roots), with(provider.Token("ann", nil))
	for _, step := range [][2]string{
		{"topic create payments" + root, ""}, {"produce payments" + ann, "TOPIC_AUTHORIZATION_FAILED"},
		{"acl allow ann --topic payments --operation write" + root, ""}, {"produce payments" + ann, ""},
		{"topic list" + with(stale), "has expired"}, {"topic list" + with(""), "is empty"},
		{"user set root --password-stdin" + root, ""}, {"topic list --user root", "UNSUPPORTED_SASL_MECHANISM"},
		{"node --listen 127.0.0.1:0" + bucket, "requires authentication"},
		{"node --listen 127.0.0.1:0 --sasl plain" + encrypted + bucket, "takes no passwords"},
		{"node --listen 127.0.0.1:0 --sasl oauthbearer" + bucket, "needs --oidc-issuer"},
		{"node --listen 127.0.0.1:0 --oidc-audience driftlog" + bucket, "need --sasl oauthbearer"},
	} {
		if said, err := s.try(rootPassword, step[0]); (err == nil) != (step[1] == "") || !strings.Contains(said, step[1]) {
			t.Errorf("%s: %v: %s", step[0], err, said)
		}
	}
	for token, want := range map[string]int{roots: http.StatusOK, provider.Token("ann", nil): http.StatusForbidden, stale: http.StatusUnauthorized} {
		req, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+s.Nodes()[0].HTTPAddr+"/metrics", nil)
		must(t, err)
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		if resp.Body.Close(); resp.StatusCode != want {
			t.Errorf("/metrics answers %d, and not %d", resp.StatusCode, want)
		}
	}
	if status, _ := s.getAs("root", rootPassword, "/metrics"); status != http.StatusUnauthorized {
		t.Errorf("to a password, /metrics answers %d", status)
	}
	eventually(s.ctx, t, func() error {
		said, err := s.try("", "audit"+root)
		if !strings.Contains(said, `via=kafka reason="the token has expired`) || strings.Contains(said, stale) {
			return errors.Join(err, errors.New(said))
		}
		return nil
	})
	s.wantNoSecretInLogs(roots, stale)

	s.KillNodes()
	_, err = s.try("", "security set --logins password"+bucket)
	must(t, err)
	said, _ := s.try("", "node --listen 127.0.0.1:0"+byToken+bucket)
	s.wantSaid(said, "takes no tokens")
}
