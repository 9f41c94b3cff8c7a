package s3

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCredentialsThatAByteOrderMarkHidesDoNotBecomeAnonymousAccess(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	const profile = "[default]\naws_access_key_id=id\naws_secret_access_key=secret\n"
	for _, variable := range []string{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"} {
		for text, hidden := range map[string]bool{profile: false, "\ufeff" + profile: true, "\ufeff\n" + profile: false} {
			file := filepath.Join(t.TempDir(), "aws")
			if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
			t.Setenv("AWS_CONFIG_FILE", os.DevNull)
			t.Setenv(variable, file)
			_, err := Open(t.Context(), "bucket", "", Options{Endpoint: "http://127.0.0.1:1"}) // Open sends nothing
			if (err != nil) != hidden || hidden && !strings.Contains(fmt.Sprint(err), file+" begins with a byte order mark") {
				t.Errorf("%q as %s: %v", text, variable, err)
			}
		}
	}
}
