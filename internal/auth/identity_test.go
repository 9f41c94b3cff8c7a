package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/quota"
	"driftlog/test/known"
)

// withSubject logs in by a certificate, whose subject is written last part first. The session is the one that another node gets.
func (r *rig) withSubject(subject string) *Session {
	types := map[string]asn1.ObjectIdentifier{
		"CN": {2, 5, 4, 3}, "O": {2, 5, 4, 10}, "OU": {2, 5, 4, 11}, "DC": {0, 9, 2342, 19200300, 100, 1, 25}, "emailAddress": {1, 2, 840, 113549, 1, 9, 1},
		"jurisdictionC": {1, 3, 6, 1, 4, 1, 311, 60, 2, 1, 3},
	}
	var names pkix.RDNSequence
	for _, parts := range slices.Backward(strings.Split(subject, ",")) {
		var set pkix.RelativeDistinguishedNameSET
		for part := range strings.SplitSeq(parts, "+") {
			kind, value, _ := strings.Cut(part, "=")
			set = append(set, pkix.AttributeTypeAndValue{Type: types[kind], Value: value})
		}
		names = append(names, set)
	}
	raw, _ := asn1.Marshal(names)
	public, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), RawSubject: raw}
	der, _ := x509.CreateCertificate(rand.Reader, template, template, public, key)
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		r.t.Fatal(err)
	}
	return r.Vouched(r.ByCertificate(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}}, host).Identity())
}

func TestASubjectWithMorePartsOrAnotherOrderGetsNoRightsOfAnother(t *testing.T) {
	const named = "User:CN=admin,O=Kestrel"
	for subject, want := range map[string]struct{ exact, asBefore bool }{
		"CN=admin,O=Kestrel":                {true, true},
		"O=Kestrel,CN=admin":                {false, true},
		"CN=admin,CN=contractors,O=Kestrel": {false, false},
		"CN=admin,O=Kestrel,CN=till":        {false, false},
	} {
		for exact, allowed := range map[bool]bool{true: want.exact, false: want.asBefore} {
			super, granted := newRig(t), newRig(t)
			super.apply(format.AccessChange{Security: &format.Security{Certificates: true, SuperUsers: []string{named}, ExactSubjects: exact}})
			granted.apply(format.AccessChange{Security: &format.Security{Certificates: true, ExactSubjects: exact}})
			granted.grant("allow " + named + " * read literal a")
			if super.withSubject(subject).Allows(Read, Topic("a")) != allowed || granted.withSubject(subject).Allows(Read, Topic("a")) != allowed {
				t.Errorf("%s, with exact subjects %t: want %t", subject, exact, allowed)
			}
		}
	}
}

func TestInAClusterThatAnEarlierBuildSecuredASubjectInAnotherOrderGetsNoRights(t *testing.T) {
	r := newRig(t)
	r.apply(format.AccessChange{Security: &format.Security{Certificates: true, SuperUsers: []string{"User:CN=admin,O=Kestrel"}}})
	if r.withSubject("CN=admin,O=Kestrel").Allows(Read, Topic("a")) && r.withSubject("O=Kestrel,CN=admin").Allows(Read, Topic("a")) {
		known.Shows(t, "subject-order", "both are super users")
	}
}

func TestADenialHoldsInEverySpellingOfASubjectNewOrOld(t *testing.T) {
	for subject, spellings := range map[string][]string{
		"O=Kestrel,CN=till":             {"CN=till,O=Kestrel"},
		"CN=till,OU=a,OU=b":             {"CN=till,OU=b+OU=a"},
		"CN=o+O=y+OU=x":                 {"O=y+OU=x+CN=o", "OU=x+CN=o+O=y"},
		"CN=o+O=y,OU=x+DC=é":            {"O=y+CN=o,OU=x+DC=é", `O=y+CN=o,OU=x+DC=\C3\A9`},
		"CN=till,CN=shops":              {"CN=till"},
		"CN=till,DC=kestrel,DC=example": nil,
		"CN=till,jurisdictionC=GB":      {"CN=till,1.3.6.1.4.1.311.60.2.1.3=#13024742"},
		"emailAddress=a,CN=till":        {"1.2.840.113549.1.9.1=#130161,CN=till"},
		"CN=é":                          {`CN=\C3\A9`},
	} {
		for _, denied := range append(spellings, subject) {
			r := newRig(t)
			r.apply(format.AccessChange{Security: &format.Security{Certificates: true, ExactSubjects: true}})
			r.grant("allow User:* * read literal a", "deny User:"+denied+" * read literal a")
			if r.withSubject(subject).Allows(Read, Topic("a")) || !r.withSubject("CN=other").Allows(Read, Topic("a")) {
				t.Errorf("%s is not the one that a denial of %s shuts out", subject, denied)
			}
		}
	}
}

func TestAQuotaHoldsInEitherSpellingOfASubject(t *testing.T) {
	const openssl, kafka = "emailAddress=a,CN=till", "1.2.840.113549.1.9.1=#130161,CN=till"
	var table *quota.Table
	session := newRig(t).withSubject(openssl)
	for i, name := range []format.QuotaName{{Kind: format.NameDefault}, {Kind: format.NameGiven, Text: openssl}, {Kind: format.NameGiven, Text: kafka}} {
		set := format.Quota{Entity: format.QuotaEntity{User: name}, Key: quota.ProducerBytes.String(), Value: float64(i + 1)}
		table, _ = table.With([]format.Quota{set})
		if rate, _ := table.Find(quota.ProducerBytes, session.UserIn(table), ""); rate != set.Value {
			t.Errorf("after %+v its rate is %v", set, rate)
		}
	}
}

func TestADenialHoldsInEverySpellingOfAHost(t *testing.T) {
	for _, c := range []struct {
		denied, client string
		holds          bool
	}{
		{"10.0.0.0/8", "10.0.0.1", true}, {"10.0.0.0/8", "11.0.0.1", false}, {"::ffff:10.0.0.1", "10.0.0.1", true}, {"::ffff:10.0.0.0/104", "10.0.0.1", true},
		{"0:0:0:0:0:0:0:1", "::1", true}, {"FE80::1", "fe80::1%eth0", true}, {"::2", "::1", false},
	} {
		r := newRig(t)
		r.grant("allow User:ann * read literal a", "deny User:ann "+c.denied+" read literal a")
		if r.Vouched("User:ann", c.client).Allows(Read, Topic("a")) == c.holds {
			t.Errorf("%+v", c)
		}
	}
}

func TestAStatedHostIsDeniedAndIsGrantedNothingHereOrAtAnotherNode(t *testing.T) {
	for _, door := range []string{"10.0.0.1", "2001:db8::1", "fe80::1%eth0"} {
		for _, stated := range []string{"192.0.2.7", "2001:db8::7", "fe80::7%eth1"} {
			r := newRig(t)
			r.grant("allow User:ann * read literal open", "deny User:ann 192.0.2.8 read literal open",
				"allow User:ann * read literal denied", "deny User:ann "+stated+" read literal denied",
				"allow User:ann * read literal denied-to-the-door", "deny User:ann "+door+" read literal denied-to-the-door",
				"allow User:ann "+stated+" read literal granted", "allow User:ann "+door+" read literal granted-to-the-door")
			here := r.Vouched("User:ann", door)
			here.AlsoDenyAt(stated)
			for topic, want := range map[string]bool{"open": true, "denied": false, "denied-to-the-door": false, "granted": false, "granted-to-the-door": true} {
				for _, s := range []*Session{here, r.Vouched(here.Identity())} {
					if s.Allows(Read, Topic(topic)) != want {
						t.Errorf("%s at the door %s may read %s: %v", stated, door, topic, !want)
					}
				}
			}
			if _, encoded := here.Identity(); !coversHost(door, encoded) || coversHost(stated, encoded) {
				t.Errorf("a build that knows of one host does not take %q for the door", encoded)
			}
		}
	}
}

func TestADenialThatCouldMatchNobodyIsRefused(t *testing.T) {
	for denial, taken := range map[[2]string]bool{
		{"User:ann", "till.example"}: false, {"user:ann", "*"}: false, {"User:CN=till, O=Kestrel", "*"}: false, {"User:CN = till", "*"}: false,
		{"User:/CN=till/O=Kestrel", "*"}: false, {"User:cn=till", "*"}: false,
		{"User:subject=CN=till,O=Kestrel", "*"}: false, {`User:CN=till,O="Kestrel, Inc."`, "*"}: false, {"User:CN=till,O=Kestrel, Inc.", "*"}: false,
		{"User:CN=till;O=Kestrel", "*"}: false, {"User:CN=till,", "*"}: false, {"User:CN=till ", "*"}: false, {"User:CN=till\r", "*"}: false, {`User:CN=till\`, "*"}: false,
		{"User:2.5.4.3=till", "*"}: false, {"User:2.5.4.3=#130161", "*"}: false, {"User:CN=till,favouriteDrink=tea", "*"}: false, {"User:CN=é,emailAddress=a", "*"}: false,
		{"User:CN=till,SERIALNUMBER=1", "*"}: false, {"User:SERIALNUMBER=1,OU=a,OU=b", "*"}: false, {"User:SERIALNUMBER=1,OU=b+OU=a,1.2.3=#130161", "*"}: true,
		{"User:SERIALNUMBER=1,CN=é", "*"}: true, {`User:CN=a\=b+UID=\#1`, "*"}: true, {"User:1.2.3=#0C016A,emailAddress=a", "*"}: true, {"User:1.2.3=#0c016a", "*"}: true,
		{"User:bob", "*"}: true, {`User:CN=till,O=Kestrel\, Inc.`, "*"}: true, {`User:CN=a\, b=c`, "*"}: true,
	} {
		resp := newRig(t).ask(&kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
			ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: "a", ResourcePatternType: literal, Principal: denial[0], Host: denial[1], Operation: Read, PermissionType: deny,
		}}})
		if result := resp.(*kmsg.CreateACLsResponse).Results[0]; (result.ErrorCode == 0) != taken {
			t.Errorf("%q got %+v", denial, result)
		}
	}
}

func TestAUserOfATokenCanBeDeniedUnlessItPassesForAMisspeltSubject(t *testing.T) {
	for _, c := range []struct {
		principal           string
		certificates, taken bool
	}{{"User:YW5uYQ==", false, true}, {"User:YW5uYQ==", true, true}, {"User:uid=ann", false, true}, {"User:CN = till", true, false}, {"User:cn=till=", true, false}} {
		r := newRig(t)
		r.apply(format.AccessChange{Security: &format.Security{Tokens: true, Certificates: c.certificates}})
		r.grant("allow User:* * read literal a")
		resp := r.ask(&kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
			ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: "a", ResourcePatternType: literal, Principal: c.principal, Host: "*", Operation: Read, PermissionType: deny,
		}}})
		if result := resp.(*kmsg.CreateACLsResponse).Results[0]; (result.ErrorCode == 0) != c.taken || r.Vouched(c.principal, host).Allows(Read, Topic("a")) == c.taken {
			t.Errorf("%+v got %+v", c, result)
		}
	}
}

func TestAGrantGoesByTheOrderOfASetAndADenialByThatOfTheSets(t *testing.T) {
	r := newRig(t)
	r.apply(format.AccessChange{Security: &format.Security{Certificates: true, ExactSubjects: true}})
	r.grant("allow User:* * read literal b", "deny User:CN=o,OU=x+O=y * read literal b")
	if till := r.withSubject("O=y+OU=x,CN=o"); !till.Allows(Read, Topic("b")) {
		t.Error("it is held by the denial of another subject")
	}
	r.grant("allow User:O=y+OU=x+CN=o * read literal a", "deny User:O=y+OU=x+CN=o * read literal c")
	if r.withSubject("CN=o+O=y+OU=x").Allows(Read, Topic("a")) {
		t.Error("it has a grant in a spelling that is not its own")
	}
}
