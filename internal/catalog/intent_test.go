package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/pause"
)

func setting(name, value string) func(map[string]string) {
	return func(overrides map[string]string) { overrides[name] = value }
}

func access(change format.AccessChange) Plan {
	return func(*Snapshot, []format.LaneID) (format.CatalogChange, error) {
		return format.CatalogChange{Action: format.ChangeAccess, Access: change}, nil
	}
}

func deleteByName(name string) Plan {
	return func(s *Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		return Delete(s.TopicByName(name).ID)(s, lanes)
	}
}

func TestAChangeThatHasWaitedUndoesNoLaterOne(t *testing.T) {
	retention := func(millis string) Plan { return Configure(1, setting("retention.ms", millis)) }
	partitions := func(count string) Plan { return ConfigureCluster(setting("num.partitions", count)) }
	acl := []format.ACL{{
		Principal: "User:clerk", Host: "*", Resource: kmsg.ACLResourceTypeTopic, Pattern: kmsg.ACLResourcePatternTypeLiteral,
		Name: "payments", Operation: kmsg.ACLOperationRead, Permission: kmsg.ACLPermissionTypeAllow,
	}}
	grant, revoke := access(format.AccessChange{Granted: acl}), access(format.AccessChange{Revoked: acl})
	user := []format.Credential{{User: "clerk", Mechanism: 1, Iterations: 4096, Salt: []byte("salt"), StoredKey: make([]byte, 32), ServerKey: make([]byte, 32)}}
	admit, forget := access(format.AccessChange{Stored: user}), access(format.AccessChange{Forgotten: user})
	for name, test := range map[string]struct {
		waits     Plan
		meanwhile []Plan
		want      error
	}{
		"a setting that is changed and changed back": {retention("10000"), []Plan{retention("10000"), retention("-1")}, ErrOvertaken},
		"the cluster's setting":                      {partitions("2"), []Plan{partitions("3")}, ErrOvertaken},
		"a name that has passed to another topic":    {deleteByName("payments"), []Plan{Delete(1), create("payments", 1, 100)}, ErrOvertaken},
		"a topic that is deleted and restored":       {Trash(1, noon), []Plan{Trash(1, noon), restoreAs(1, "payments")}, ErrOvertaken},
		"an ACL that is granted and revoked":         {grant, []Plan{grant, revoke}, ErrOvertaken},
		"a user who is made and deleted":             {admit, []Plan{admit, forget}, ErrOvertaken},
		"a setting beside other changes":             {retention("10000"), []Plan{create("refunds", 1, 0), Grow(1, 2), partitions("3"), grant, admit}, nil},
		"a new topic beside another":                 {create("fees", 1, 0), []Plan{create("refunds", 1, 0)}, nil},
	} {
		for waited, want := range map[time.Duration]error{2 * pause.Long: test.want, -time.Hour: nil} { // the second is never late
			for _, byCheckpoint := range []bool{false, true} {
				if byCheckpoint && test.want == nil {
					continue // which hides what has changed
				}
				client := newClient()
				slow, other := open(client, 1), open(client, 1)
				mustChange(t, slow, create("payments", 1, 0))
				mustChange(t, slow, retention("-1"))
				ctx := slow.Bind(t.Context(), time.Now().Add(-waited))
				for _, plan := range test.meanwhile {
					mustChange(t, other, plan)
				}
				if byCheckpoint {
					if err := slow.Take(other.Snapshot().Checkpoint().Encode()); err != nil {
						t.Fatal(err)
					}
				}
				if err := slow.Change(ctx, test.waits); !errors.Is(err, want) {
					t.Errorf("%s, after %v (by checkpoint: %v): got %v, want %v", name, waited, byCheckpoint, err, want)
				}
				if want != nil {
					if err := slow.Change(slow.Bind(context.Background(), time.Now().Add(-waited)), test.waits); err != nil {
						t.Errorf("%s: its retry got %v", name, err)
					}
				}
			}
		}
	}
}

func TestAChangeThatIsForgottenStillOvertakes(t *testing.T) {
	var recent recentChanges
	about := func(n int) format.CatalogChange {
		return format.CatalogChange{Access: format.AccessChange{Stored: []format.Credential{{User: fmt.Sprint(n)}}}}
	}
	const slots = 3 * maxRecentSubjects
	for n := range slots {
		recent.note([]*format.CatalogSlot{{Slot: int64(n), Changes: []format.CatalogChange{about(n)}}})
	}
	for n := range slots {
		if !recent.changedSince(int64(n), subjectsOf(about(n))) || recent.changedSince(slots, subjectsOf(about(n))) {
			t.Fatalf("it is wrong about slot %d", n)
		}
	}
	if kept := len(recent.newer) + len(recent.older); kept > 2*maxRecentSubjects {
		t.Errorf("it keeps %d subjects", kept)
	}
}
