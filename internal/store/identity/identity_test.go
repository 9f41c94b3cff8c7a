package identity

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"driftlog/internal/store/remote"
)

// An issuer takes the place of the network. Each token that it gives is the secret that was shown for it.
type issuer struct{}

func (i issuer) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	i.ServeHTTP(w, r)
	answer := w.Result()
	answer.Request = r
	return answer, nil
}

func (issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	shown := r.FormValue("client_secret") + r.FormValue("client_assertion") + r.Header.Get("Metadata-Flavor")
	fmt.Fprintf(w, `{"access_token": %q, "token_type": "Bearer", "expires_in": 3600, "issuer": "%[2]s/v2.0", "token_endpoint": "%[2]s/token",
		"authorization_endpoint": "%[2]s/authorize", "tenant_discovery_endpoint": "%[2]s/discovery"}`, shown, "https://"+r.URL.Host+"/tenant")
}

// keepLocal uses each library's switch against its metadata address.
func keepLocal(t *testing.T) {
	machine := httptest.NewServer(issuer{})
	t.Cleanup(machine.Close)
	client.Transport = issuer{}
	for name, value := range map[string]string{
		"GCE_METADATA_HOST": strings.TrimPrefix(machine.URL, "http://"), "GOOGLE_APPLICATION_CREDENTIALS": "", "HOME": t.TempDir(),
		"AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential", "AZURE_TENANT_ID": "tenant", "AZURE_CLIENT_ID": "client",
		"AZURE_CLIENT_SECRET": "", "AZURE_FEDERATED_TOKEN_FILE": "",
	} {
		t.Setenv(name, value)
	}
}

func wantToken(t *testing.T, chain remote.Chain, mayAskMachine bool, want string) {
	t.Helper()
	got, err := chain(t.Context(), mayAskMachine)
	if got.Text != want || (err == nil) != (want != "") || err == nil && !got.Expires.After(time.Now()) {
		t.Errorf("got %+v, %v; want %q", got, err, want)
	}
}

func TestASecretThatIsRotatedInItsFileIsFound(t *testing.T) {
	for variable, c := range map[string]struct {
		chain  remote.Chain
		format string
	}{
		"AZURE_FEDERATED_TOKEN_FILE":     {Azure, "%s"},
		"GOOGLE_APPLICATION_CREDENTIALS": {Google, `{"type": "authorized_user", "client_id": "c", "refresh_token": "r", "client_secret": %q}`},
	} {
		keepLocal(t)
		file := filepath.Join(t.TempDir(), "secret")
		t.Setenv(variable, file)
		t.Setenv("AZURE_TOKEN_CREDENTIALS", "WorkloadIdentityCredential")
		wantToken(t, c.chain, true, "") // and not another identity's
		for secret, mayAskMachine := range map[string]bool{"one": true, "another": false} {
			if err := os.WriteFile(file, fmt.Appendf(nil, c.format, secret), 0o600); err != nil {
				t.Fatal(err)
			}
			wantToken(t, c.chain, mayAskMachine, secret)
		}
	}
}

func TestAzureTakesAServicePrincipalFromTheEnvironment(t *testing.T) {
	keepLocal(t)
	wantToken(t, Azure, false, "")
	t.Setenv("AZURE_CLIENT_SECRET", "secret")
	wantToken(t, Azure, false, "secret")
	wantToken(t, Azure, true, "secret")
}

func TestGoogleAsksTheMachineOnlyIfItMay(t *testing.T) {
	keepLocal(t)
	wantToken(t, Google, false, "")
	wantToken(t, Google, true, "Google")
}
