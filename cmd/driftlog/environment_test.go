package main

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"driftlog/internal/format"
	"driftlog/internal/store/race"
)

// prepare takes a line that may begin with variables, as in a shell.
func prepare(t *testing.T, line string) (root *cobra.Command, args []string) {
	for args = strings.Fields(line); strings.HasPrefix(args[0], "DRIFTLOG_"); args = args[1:] {
		name, value, _ := strings.Cut(args[0], "=")
		t.Setenv(name, value)
	}
	root = rootCommand()
	root.SetArgs(args)
	return root, args
}

// parseOnly returns the command with its flags as it would run.
func parseOnly(t *testing.T, line string) (*cobra.Command, error) {
	root, args := prepare(t, line)
	cmd, _, err := root.Find(args)
	if err != nil {
		t.Fatal(err)
	}
	cmd.RunE = func(*cobra.Command, []string) error { return nil }
	return cmd, root.Execute()
}

func TestAFlagOutranksTheEnvironmentsAnswerToTheSameQuestion(t *testing.T) {
	for line, ignored := range map[string]string{
		"DRIFTLOG_STORE=file:///a user delete alice --brokers a:1":          "store",
		"DRIFTLOG_STORE= acl list --brokers a:1":                            "store",
		"DRIFTLOG_BROKERS=a:1 user list --store file:///a":                  "brokers",
		"DRIFTLOG_PASSWORD_FILE=a topic list --password b":                  "password-file",
		"DRIFTLOG_GROUP=ledger acl remove alice --topic a":                  "group",
		"DRIFTLOG_GROUP=ledger consume a -p 1":                              "group",
		"DRIFTLOG_JSON=true consume a -f %k":                                "json",
		"DRIFTLOG_KEY_DELIMITER=: produce a -k b":                           "key-delimiter",
		"DRIFTLOG_DELETE=retention.ms topic alter-config a -s segment.ms=1": "delete",
	} {
		t.Run(line, func(t *testing.T) {
			if cmd, err := parseOnly(t, line); err != nil || cmd.Flags().Changed(ignored) {
				t.Errorf("--%s is %s: %v", ignored, cmd.Flag(ignored).Value, err)
			}
		})
	}
}

func TestEachSettingOfSecurityMayComeFromTheEnvironment(t *testing.T) {
	said, err := inBucket(t, t.TempDir(), "DRIFTLOG_REQUIRE_TLS=true DRIFTLOG_SUPER_USERS=admin security set --logins password --json")
	if !strings.Contains(said, `"tls":true`) || !strings.Contains(said, "User:admin") {
		t.Errorf("it says %s, %v", said, err)
	}
}

func TestAVariableReplacesNoSuperUserBesideAnotherSetting(t *testing.T) {
	dir := t.TempDir()
	if _, err := inBucket(t, dir, "DRIFTLOG_SUPER_USERS=former security set --logins password --super-users admin"); err != nil {
		t.Fatal(err)
	}
	_, err := inBucket(t, dir, "security set --require-tls")
	if shown, _ := inBucket(t, dir, "security show"); err == nil || !strings.Contains(shown, "User:admin") {
		t.Errorf("it gave %v, and left %s", err, shown)
	}
}

func TestAVariableOpensNoWayInBesideAnotherSetting(t *testing.T) {
	for _, variable := range []string{"DRIFTLOG_REQUIRE_TLS=false", "DRIFTLOG_LOGINS=password,certificate", "DRIFTLOG_LOGINS=password,token", "DRIFTLOG_EXACT_SUBJECTS=false"} {
		t.Run(variable, func(t *testing.T) {
			dir := t.TempDir()
			before, _ := inBucket(t, dir, "security set --logins password --require-tls --super-users admin --json")
			_, err := inBucket(t, dir, variable+" security set --super-users admin")
			if after, _ := inBucket(t, dir, "security show --json"); err == nil || after != before {
				t.Errorf("it gave %v, and left %s", err, after)
			}
		})
	}
}

func TestAnEmptyOrAmbiguousValueIsRefusedWhereverItCameFrom(t *testing.T) {
	for line, want := range map[string]string{
		"DRIFTLOG_TOPIC= acl remove alice":                        "DRIFTLOG_TOPIC is empty",
		"DRIFTLOG_TOPICS= group seek ledger --to end":             "DRIFTLOG_TOPICS is empty",
		"DRIFTLOG_TOPICS=a, group seek ledger --to end":           "DRIFTLOG_TOPICS is empty",
		"DRIFTLOG_STORE= user delete alice":                       "DRIFTLOG_STORE is empty",
		"DRIFTLOG_BROKERS= topic delete a":                        "DRIFTLOG_BROKERS is empty",
		"DRIFTLOG_TLS_CLIENT_CA= node":                            "DRIFTLOG_TLS_CLIENT_CA is empty",
		"user delete alice --store=":                              "--store is empty",
		"topic delete a --brokers=":                               "--brokers is empty",
		"security set --super-users=":                             "--super-users is empty",
		"user delete alice --store file:///a --brokers a:1":       "--brokers does not go with --store",
		"DRIFTLOG_STORE=file:///a DRIFTLOG_BROKERS=a:1 user list": "DRIFTLOG_BROKERS does not go with DRIFTLOG_STORE",
		"topic list --password a --password-file b":               "--password does not go with --password-file",
	} {
		t.Run(line, func(t *testing.T) {
			if _, err := parseOnly(t, line); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
}

func inBucket(t *testing.T, dir, line string) (string, error) {
	var out bytes.Buffer
	root, _ := prepare(t, line+" --store file://"+dir)
	root.SetOut(&out)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func objectsIn(t *testing.T, dir string) (count int) {
	err := filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			count++
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return count
}

func TestOnlyACommandThatAddsSomethingBeginsACluster(t *testing.T) {
	for _, line := range []string{"security show", "security off", "user list", "user delete alice", "acl list", "acl remove alice", "upgrade"} {
		dir := t.TempDir()
		if _, err := inBucket(t, dir, line); err == nil || !strings.Contains(err.Error(), "there is no cluster") || objectsIn(t, dir) > 0 {
			t.Errorf("%s leaves %d objects: %v", line, objectsIn(t, dir), err)
		}
	}
	for line, shownBy := range map[string]string{
		"user set alice": "user list",
		"acl allow alice --cluster --operation all":          "acl list",
		"security set --logins password --super-users alice": "security show",
	} {
		dir := t.TempDir()
		_, err := inBucket(t, dir, line)
		if shown, _ := inBucket(t, dir, shownBy); err != nil || !strings.Contains(shown, "alice") {
			t.Errorf("after %s, %s prints %q: %v", line, shownBy, shown, err)
		}
	}
}

func TestNoCommandWritesToAStoreThatWasFoundUnsafe(t *testing.T) {
	dir := t.TempDir()
	if _, err := inBucket(t, dir, "user set alice"); err != nil {
		t.Fatal(err)
	}
	client, err := reachStore(t.Context(), bucketFlags{url: "file://" + dir})
	if err == nil {
		err = race.Record(t.Context(), client, format.UnsafeStoreKey, "two puts won one key")
	}
	if err != nil {
		t.Fatal(err)
	}
	before := objectsIn(t, dir)
	for _, line := range []string{"user set bob", "user delete alice", "acl allow bob --cluster --operation all", "security off", "upgrade"} {
		if _, err := inBucket(t, dir, line); err == nil || !strings.Contains(err.Error(), "two puts won") || objectsIn(t, dir) != before {
			t.Errorf("%s: %v", line, err)
		}
	}
	if users, err := inBucket(t, dir, "user list"); !strings.Contains(users, "alice") {
		t.Errorf("the users are %q: %v", users, err)
	}
}
