package auth

import (
	"context"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/format"
)

const password, host = "öpen, sesame=", "10.0.0.1"

// A rig is a guard, and the keeper of its policy, which begins with the user "ann".
type rig struct {
	*Guard
	t      testing.TB
	policy atomic.Pointer[Policy]
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t}
	r.policy.Store(EmptyPolicy)
	r.Guard = NewGuard(Config{
		Policy: r.policy.Load, Mechanisms: []string{Plain, ScramSHA256, ScramSHA512}, Secret: func() []byte { return []byte("secret") },
	})
	r.setPassword("ann", password)
	return r
}

func (r *rig) ChangePolicy(_ context.Context, plan func(*Policy) format.AccessChange) error {
	next, err := r.policy.Load().With(plan(r.policy.Load()))
	if err != nil {
		r.t.Fatalf("a planned change does not fold: %v", err)
	}
	r.policy.Store(next)
	return nil
}

func (r *rig) ask(req kmsg.Request) kmsg.Response { return Administer(context.Background(), r, req) }

func (r *rig) setPassword(user, password string) {
	req, _ := SetPassword(user, password)
	r.ask(req)
}

// grant takes ACLs on topics, such as "allow User:ann * read literal payments".
func (r *rig) grant(lines ...string) {
	for _, line := range lines {
		words := strings.Fields(line)
		c := kmsg.CreateACLsRequestCreation{ResourceType: kmsg.ACLResourceTypeTopic, Principal: words[1], Host: words[2], ResourceName: words[5]}
		c.PermissionType, _ = kmsg.ParseACLPermissionType(words[0])
		c.Operation, _ = kmsg.ParseACLOperation(words[3])
		c.ResourcePatternType, _ = kmsg.ParseACLResourcePatternType(words[4])
		r.ask(&kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{c}})
	}
}

// login has franz-go's side of the exchange. It also returns the server's first message.
func (r *rig) login(client sasl.Mechanism) (*Session, string, error) {
	ctx, step, first := context.Background(), r.BeginLogin(client.Name(), host), ""
	talk, message, err := client.Authenticate(ctx, "node")
	for err == nil {
		reply, session, refusal := step(ctx, message)
		if refusal != nil {
			return nil, first, refusal
		}
		if first == "" {
			first = string(reply)
		}
		if _, message, err = talk.Challenge(reply); session != nil {
			return session, first, err
		}
	}
	return nil, first, err
}

func (r *rig) ann() *Session {
	session, err := r.ByPassword(context.Background(), "ann", password, host)
	if err != nil {
		r.t.Fatal(err)
	}
	return session
}

func everyMechanism(actAs, user, password string) []sasl.Mechanism {
	s := scram.Auth{Zid: actAs, User: user, Pass: password}
	return []sasl.Mechanism{plain.Auth{Zid: actAs, User: user, Pass: password}.AsMechanism(), s.AsSha256Mechanism(), s.AsSha512Mechanism()}
}

func TestOnlyTheRightPasswordLogsIn(t *testing.T) {
	r := newRig(t)
	for _, client := range everyMechanism("", "ann", password) {
		if session, _, err := r.login(client); err != nil || session.Principal() != "User:ann" {
			t.Errorf("%s: %v", client.Name(), err)
		}
	}
	for _, wrong := range [][3]string{{"", "ann", "guess"}, {"", "bob", password}, {"bob", "ann", password}} {
		for _, client := range everyMechanism(wrong[0], wrong[1], wrong[2]) {
			if _, _, err := r.login(client); err != ErrLoginFailed {
				t.Errorf("%s with %q: %v", client.Name(), wrong, err)
			}
		}
	}
}

func TestAnUnknownUserIsChallengedLikeAKnownOne(t *testing.T) {
	challenge := func(r *rig, user string) string {
		_, first, _ := r.login(scram.Auth{User: user, Pass: "guess"}.AsSha512Mechanism())
		return regexp.MustCompile(`s=.*`).FindString(first)
	}
	r := newRig(t)
	known, unknown := challenge(r, "ann"), challenge(r, "bob")
	if len(known) != len(unknown) || unknown != challenge(newRig(t), "bob") || unknown == challenge(r, "eve") {
		t.Errorf("%q for a user, and %q for none", known, unknown)
	}
}

func TestUnknownUsersAreChallengedLikeThoseOfEveryTool(t *testing.T) {
	r := newRig(t)
	r.ask(&kmsg.AlterUserSCRAMCredentialsRequest{Upsertions: []kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
		{Name: "bob", Mechanism: SHA512, Iterations: 8192, Salt: []byte("1kf3v0q9zt8m2x7c5w4hbn6rjd"), SaltedPassword: make([]byte, 64)},
	}})
	looks := func(user string) string {
		_, first, _ := r.login(scram.Auth{User: user, Pass: "guess"}.AsSha512Mechanism())
		fields := regexp.MustCompile(`,s=(.*),i=(.*)`).FindStringSubmatch(first)
		salt, _ := base64.StdEncoding.DecodeString(fields[1])
		return fmt.Sprint(len(salt), regexp.MustCompile(`^1[0-9a-z]+$`).Match(salt), " ", fields[2])
	}
	unknown := map[string]bool{}
	for i := range 30 {
		unknown[looks(fmt.Sprint("nobody", i))] = true
	}
	if ann, bob := looks("ann"), looks("bob"); !unknown[ann] || !unknown[bob] {
		t.Errorf("the users look like %q and %q, and others like %v", ann, bob, unknown)
	}
}

func TestADoubledNonceIsForgivenButNotAWrongProofOrAReplay(t *testing.T) {
	r := newRig(t)
	stored, hash := r.policy.Load().credentialsOf("ann")[0], hashes[SHA256]
	const bare = "n=ann,r=abc"
	begin := func(password string) (step Login, final []byte) {
		step = r.BeginLogin(ScramSHA256, host)
		challenge, _, _ := step(t.Context(), []byte("n,,"+bare))
		nonce, _, _ := strings.Cut(string(challenge[len("r="):]), ",")
		signed := "c=biws,r=abc" + nonce
		salted, _ := saltPassword(SHA256, password, stored.Salt, stored.Iterations)
		proof := sign(hash, salted, "Client Key")
		subtle.XORBytes(proof, proof, sign(hash, digestOf(hash, proof), bare+","+string(challenge)+","+signed))
		return step, []byte(signed + ",p=" + base64.StdEncoding.EncodeToString(proof))
	}
	step, right := begin(password)
	if _, session, err := step(t.Context(), right); session == nil {
		t.Errorf("the right password: %v", err)
	}
	step, wrong := begin("guess")
	again, _ := begin(password)
	_, guessed, _ := step(t.Context(), wrong)
	if _, replayed, _ := again(t.Context(), right); guessed != nil || replayed != nil {
		t.Errorf("a guess got %v, and a replay %v", guessed, replayed)
	}
}

func TestAKnownPasswordNeedsNoTurnToHash(t *testing.T) {
	r := newRig(t)
	r.ann()
	for r.hashers.TryAcquire(1) {
	}
	r.ann()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.ByPassword(over, "ann", "guess", host); !errors.Is(err, context.Canceled) {
		t.Errorf("a guess was checked out of turn: %v", err)
	}
}

func TestANewPasswordEndsTheOldOnesSessions(t *testing.T) {
	r := newRig(t)
	r.grant("allow User:ann * read literal a")
	session := r.ann()
	if r.setPassword("bob", "other"); session.Ended(time.Now()) || !session.Allows(Read, Topic("a")) {
		t.Error("another user's password ended the session")
	}
	if r.setPassword("ann", "new"); !session.Ended(time.Now()) || session.Allows(Read, Topic("a")) {
		t.Error("the session goes on")
	}
	if _, err := r.ByPassword(t.Context(), "ann", password, host); err != ErrLoginFailed {
		t.Errorf("the old password: %v", err)
	}
}

func TestACLsMeanWhatTheyDoInKafka(t *testing.T) {
	for acls, want := range map[string]Operations{
		"allow User:bob * all literal payments":        0,
		"allow User:ann 10.0.0.2 all literal payments": 0,
		"allow User:ann * all literal pay":             0,
		"allow User:ann * all prefixed payments2":      0,
		"allow User:ann * all prefixed *":              0,
		"allow User:ann * create literal payments":     1 << Create,
		"allow User:ann 10.0.0.1 read literal *":       1<<Read | 1<<Describe,
		"allow User:* * write prefixed pay":            1<<Write | 1<<Describe,
		"allow User:ann * alterconfigs literal *":      1<<AlterConfigs | 1<<DescribeConfigs,
		"allow User:ann * all literal payments":        meaningful[kmsg.ACLResourceTypeTopic],

		"allow User:ann * read literal payments; deny User:* * all prefixed p":       0,
		"allow User:ann * read literal payments; deny User:ann * read literal *":     1 << Describe,
		"allow User:ann * read literal payments; deny User:ann * describe literal *": 1 << Read,
	} {
		r := newRig(t)
		session := r.ann()
		session.Operations(Topic("payments")) // which it must not go on believing
		r.grant(strings.Split(acls, ";")...)
		if got := session.Operations(Topic("payments")); got != want || session.Operations(Group("payments")) != 0 {
			t.Errorf("%s: got %b, want %b", acls, got, want)
		}
	}
}

func TestWritingToSomeTopicAllowsForDenials(t *testing.T) {
	for acls, want := range map[string]bool{
		"allow User:ann * read literal *":                                   false,
		"allow User:ann * write literal *; deny User:ann * all prefixed a":  true,
		"allow User:ann * write prefixed a; deny User:ann * all literal a":  true,
		"allow User:ann * write prefixed ab; deny User:* * all prefixed a":  false,
		"allow User:ann * write literal a; deny User:ann * write literal *": false,
	} {
		r := newRig(t)
		if r.grant(strings.Split(acls, ";")...); r.ann().AllowsSome(Write, kmsg.ACLResourceTypeTopic) != want {
			t.Errorf("%s: want %v", acls, want)
		}
	}
}

func TestFiltersMatchAsKafkasDo(t *testing.T) {
	r := newRig(t)
	r.grant("allow User:ann * read literal pay", "allow User:ann * read prefixed pay", "allow User:ann * read prefixed p",
		"allow User:ann * read literal *", "allow User:ann * read literal other")
	for pattern, want := range map[kmsg.ACLResourcePatternType]int{
		literal: 1, prefixed: 1, kmsg.ACLResourcePatternTypeAny: 2, kmsg.ACLResourcePatternTypeMatch: 4,
	} {
		resp := r.ask(&kmsg.DescribeACLsRequest{
			ResourceType: kmsg.ACLResourceTypeAny, ResourceName: new("pay"), ResourcePatternType: pattern,
			Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
		})
		if got := len(resp.(*kmsg.DescribeACLsResponse).Resources); got != want {
			t.Errorf("%v matches %d, want %d", pattern, got, want)
		}
	}
}

func TestAUserChangesWhollyOrNotAtAll(t *testing.T) {
	r := newRig(t)
	req, _ := SetPassword("bob", password)
	req.Upsertions[1].Iterations = 1
	resp := r.ask(req).(*kmsg.AlterUserSCRAMCredentialsResponse)
	if resp.Results[0].ErrorCode != kerr.UnacceptableCredential.Code || r.policy.Load().credentialsOf("bob") != nil {
		t.Errorf("got %+v", resp)
	}
}

func FuzzLogin(f *testing.F) {
	f.Add(Plain, []byte("\x00ann\x00guess"), []byte{})
	f.Add(ScramSHA256, []byte("n,,n=ann,r=abc"), []byte("c=biws,r=abc,p=AAAA"))
	f.Add(ScramSHA512, []byte("y,a=bob,n=b=2Cb,r=abc,x=y"), []byte("c=biws,r=,p="))
	r := newRig(f)
	f.Fuzz(func(t *testing.T, mechanism string, first, second []byte) {
		step := r.BeginLogin(mechanism, host)
		if step == nil || strings.Contains(string(first), password) {
			return
		}
		_, session, err := step(t.Context(), first)
		if session == nil && err == nil {
			_, session, err = step(t.Context(), second)
		}
		if session != nil || err != ErrLoginFailed {
			t.Fatalf("got %v, %v", session, err)
		}
	})
}

// FuzzAdminister looks for a request that is accepted but does not fold.
func FuzzAdminister(f *testing.F) {
	keys := []kmsg.Key{kmsg.AlterUserSCRAMCredentials, kmsg.CreateACLs, kmsg.DeleteACLs, kmsg.DescribeACLs, kmsg.DescribeUserSCRAMCredentials}
	set, _ := SetPassword("bob", password)
	f.Add(uint8(0), set.AppendTo(nil))
	f.Add(uint8(1), (&kmsg.CreateACLsRequest{Version: 1, Creations: []kmsg.CreateACLsRequestCreation{
		{ResourceType: 2, ResourceName: "a", ResourcePatternType: literal, Principal: "User:a", Host: "*", Operation: Read, PermissionType: allow},
	}}).AppendTo(nil))
	base := newRig(f).policy.Load()
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		req, r := keys[int(kind)%len(keys)].Request(), &rig{t: t}
		req.SetVersion(min(1, req.MaxVersion()))
		if r.policy.Store(base); req.ReadFrom(body) == nil {
			r.ask(req)
		}
	})
}

func BenchmarkAllows(b *testing.B) {
	r := newRig(b)
	for i := range 40_000 {
		r.grant(fmt.Sprintf("allow User:checkout-%d * write literal payments", i))
	}
	r.grant("allow User:ann * write prefixed pay")
	for name, session := range map[string]*Session{"off": Unrestricted, "on": r.ann()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				session.Allows(Write, Topic("payments"))
			}
		})
	}
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			r.policy.Load().operations(userIdentity("ann", host), Topic("payments"))
		}
	})
}

func BenchmarkHashingAPassword(b *testing.B) {
	credential := newRig(b).policy.Load().credentialsOf("ann")[0]
	for b.Loop() {
		fits(credential, password)
	}
}

// BenchmarkReconnecting has 15,000 clients of one user arrive at a node that has just started.
func BenchmarkReconnecting(b *testing.B) {
	r := newRig(b)
	for b.Loop() {
		clear(r.known)
		var clients sync.WaitGroup
		for range 15_000 {
			clients.Go(func() { r.ann() })
		}
		clients.Wait()
	}
}
