package catalog

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
)

var withPasswords = format.Security{Passwords: true, TLS: true, SuperUsers: []string{"User:root"}}

func secure(t *testing.T, c *Catalog, node format.Security) {
	t.Helper()
	if err := c.ChangePolicy(t.Context(), func(p *auth.Policy) format.AccessChange { return p.SecuredBy(node) }); err != nil {
		t.Fatal(err)
	}
}

func setPassword(t *testing.T, c *Catalog, by *auth.Session, user string) (done bool) {
	req, _ := auth.SetPassword(user, "secret")
	return by.Administer(t.Context(), c, auth.Alter, req).(*kmsg.AlterUserSCRAMCredentialsResponse).Results[0].ErrorCode == 0
}

func TestAnOpenNodeThatIsBehindCommitsNothingOnceTheClusterIsSecured(t *testing.T) {
	for name, commits := range map[string]func(*Catalog) bool{
		"a password": func(c *Catalog) bool { return setPassword(t, c, auth.Unrestricted, "root") },
		"a topic":    func(c *Catalog) bool { return !errors.Is(c.Change(t.Context(), create("t", 1, 0)), auth.ErrTooOpen) },
	} {
		client := newClient()
		behind, secured := open(client, 1).ForNode(format.Security{}), open(client, 1).ForNode(withPasswords)
		mustChange(t, behind, create("earlier", 1, 0))
		secure(t, secured, withPasswords)
		if commits(behind) || behind.Snapshot().Slots() != secured.Snapshot().Slots() {
			t.Errorf("it committed %s", name)
		}
	}
}

func TestANodeThatIsBehindCommitsNothingForAFormerSuperUser(t *testing.T) {
	client := newClient()
	behind := open(client, 1).ForNode(withPasswords)
	secure(t, behind, withPasswords)
	setPassword(t, behind, auth.Unrestricted, "root")
	guard := auth.NewGuard(auth.Config{Policy: func() *auth.Policy { return behind.Snapshot().Policy() }})
	root, err := guard.ByPassword(t.Context(), "root", "secret", "")
	if err != nil || !setPassword(t, behind, root, "clerk") {
		t.Fatalf("the super user cannot make a user: %v", err)
	}
	err = open(client, 1).ChangeSecurity(t.Context(), func(s *format.Security) error {
		s.SuperUsers = nil
		return nil
	})
	if err != nil || setPassword(t, behind, root, "accomplice") {
		t.Errorf("a former super user made a user: %v", err)
	}
}

func TestTheFirstNodesSecurityStandsAndOutlivesACheckpoint(t *testing.T) {
	client := newClient()
	first := open(client, 1)
	secure(t, first, withPasswords)
	secure(t, open(client, 1), format.Security{Passwords: true, TLS: true, SuperUsers: []string{"User:usurper"}})
	if err := first.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	restored, err := restore(first.Snapshot().Checkpoint().Encode())
	if err != nil || !reflect.DeepEqual(restored.Policy().Security(), withPasswords) {
		t.Fatalf("the checkpoint has %+v: %v", restored, err)
	}
	for _, c := range []struct {
		node     format.Security
		admitted bool
	}{
		{withPasswords, true},
		{format.Security{}, false},
		{format.Security{TLS: true}, false},
		{format.Security{Passwords: true}, false},
		{format.Security{Passwords: true, Certificates: true, TLS: true}, false},
	} {
		if err := restored.Policy().Admits(c.node); (err == nil) != c.admitted {
			t.Errorf("a node with %+v gets %v", c.node, err)
		}
	}
}

func TestANodeWithoutTheStoreFindsTheEndThroughAnother(t *testing.T) {
	peer, cutOff := open(newClient(), 1), open(nil, 1)
	secure(t, peer, withPasswords)
	setPassword(t, peer, auth.Unrestricted, "root")
	var reads time.Duration
	read := func(ctx context.Context, slot int64) ([]byte, error) {
		reads++
		return peer.ReadSlot(ctx, slot)
	}
	asOf, err := cutOff.Confirm(t.Context(), read, func() time.Duration { return reads })
	if err != nil || asOf != reads-1 || len(cutOff.Snapshot().Policy().Users()) != 1 {
		t.Errorf("as of %d of %d reads it has the users %v: %v", asOf, reads, cutOff.Snapshot().Policy().Users(), err)
	}
}

func TestExactSubjectsAreReadBackFromTheChainAndFromACheckpoint(t *testing.T) {
	client := newClient()
	secure(t, open(client, 1), format.Security{Certificates: true, ExactSubjects: true})
	reader := open(client, 1)
	if err := reader.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	if restored, err := restore(reader.Snapshot().Checkpoint().Encode()); err != nil || !restored.Policy().Security().ExactSubjects {
		t.Errorf("they are lost: %v", err)
	}
}
