package auth

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func annMay(op Operation, pattern kmsg.ACLResourcePatternType, name string) format.ACL {
	return format.ACL{Principal: "User:ann", Host: Wildcard, Resource: kmsg.ACLResourceTypeTopic, Pattern: pattern, Name: name, Operation: op, Permission: allow}
}

func TestAVerdictHeedsJustTheACLsThatCoverItsName(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		name := func() (name string) {
			for range 1 + random.IntN(4) {
				name += string("ab*"[random.IntN(3)])
			}
			return name
		}
		var acls []format.ACL
		for range random.IntN(30) {
			acl := annMay(Read+Operation(random.IntN(10)), literal+kmsg.ACLResourcePatternType(random.IntN(2)), name())
			acl.Principal, acl.Resource = []string{"User:ann", "User:anne", everyUser}[random.IntN(3)], acl.Resource+ResourceType(random.IntN(4)/3)
			acl.Permission = []kmsg.ACLPermissionType{allow, allow, deny}[random.IntN(3)]
			acls = append(acls, acl)
		}
		policy, err := EmptyPolicy.With(format.AccessChange{Granted: acls})
		if err != nil {
			t.Fatal(err)
		}
		for range 50 {
			topic, by := Topic(name()), map[kmsg.ACLPermissionType]Operations{}
			for _, acl := range acls {
				if acl.Principal != "User:anne" && acl.Resource == topic.Type && covers(acl, topic.Name) {
					by[acl.Permission] |= operationsOf(acl)
				}
			}
			if got, want := policy.operations(userIdentity("ann", host), topic), by[allow]&^by[deny]; got != want {
				t.Fatalf("seed %d: %q has the operations %b, want %b", seed, topic.Name, got, want)
			}
		}
	}
}

// To match a range allocates, so that counts the ACLs which are looked at.
func TestAVerdictCostsNoMoreForAUserWithAnACLForEachTopic(t *testing.T) {
	cost := func(topics int) float64 {
		var acls []format.ACL
		for i := range topics {
			for _, acl := range []format.ACL{annMay(Read, literal, fmt.Sprintf("site-%05d", i)), annMay(Write, prefixed, fmt.Sprintf("site-%05d", i))} {
				acl.Host = "10.0.0.0/8"
				acls = append(acls, acl)
			}
		}
		policy, _ := EmptyPolicy.With(format.AccessChange{Granted: acls})
		who, last := userIdentity("ann", host), Topic(acls[len(acls)-1].Name)
		return testing.AllocsPerRun(10, func() { policy.operations(who, last) })
	}
	if few, many := cost(10), cost(10_000); many > 2*few {
		t.Errorf("a verdict takes %v allocations among 10 topics, and %v among 10,000", few, many)
	}
}
