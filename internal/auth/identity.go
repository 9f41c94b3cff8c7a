package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"driftlog/internal/format"
)

// An identity is the names by which ACLs and the list of super users may know a client, and its address.
type identity struct {
	// principals has one for a user. A certificate's subject may be spelt in two ways, of which Kafka's is first.
	principals []string
	// former is what earlier builds called a certificate, if that differs. They put the subject's parts in an order
	// of their own, and if lossy they also left some out.
	former string
	lossy  bool
	host   string
}

func userIdentity(name, host string) identity {
	return identity{principals: []string{userPrefix + name}, host: host}
}

// grantees are the principals whose rights the client has. Denials also go by its former name, always.
func (who identity) grantees(p *Policy) []string {
	if who.former == "" || who.lossy || p.security.ExactSubjects {
		return who.principals
	}
	return append(slices.Clip(who.principals), who.former)
}

// encode is for another node. One of an earlier build gets the principal that it would have made itself.
// No host or principal has a zero byte, except a user's and a former one.
func (who identity) encode() (principal, host string) {
	switch {
	case who.former != "":
		principal = who.former
	case len(who.principals) > 1:
		principal = who.principals[0]
	default:
		return who.principals[0], who.host
	}
	return principal, strings.Join(append([]string{who.host, fmt.Sprint(who.lossy)}, who.principals...), "\x00")
}

func decodeIdentity(principal, host string) identity {
	if parts := strings.Split(host, "\x00"); len(parts) > 2 {
		return identity{principals: parts[2:], former: principal, lossy: parts[1] == "true", host: parts[0]}
	}
	return identity{principals: []string{principal}, host: host}
}

// An attribute is one part of a subject.
type attribute struct {
	Type  asn1.ObjectIdentifier
	Value asn1.RawValue
}

// The name of this type tells package asn1 that it is a set.
type attributeSET []attribute

// keywords are those of RFC 2253, which is how Kafka writes a subject.
var keywords = map[string]string{
	"2.5.4.3": "CN", "2.5.4.6": "C", "2.5.4.7": "L", "2.5.4.8": "ST", "2.5.4.9": "STREET", "2.5.4.10": "O", "2.5.4.11": "OU",
	"0.9.2342.19200300.100.1.25": "DC", "0.9.2342.19200300.100.1.1": "UID",
}

// opensslKeywords are what "openssl x509 -nameopt RFC2253" has besides, or instead.
var opensslKeywords = map[string]string{
	"2.5.4.4": "SN", "2.5.4.5": "serialNumber", "2.5.4.9": "street", "2.5.4.12": "title", "2.5.4.13": "description",
	"2.5.4.15": "businessCategory", "2.5.4.17": "postalCode", "2.5.4.41": "name", "2.5.4.42": "GN", "2.5.4.43": "initials",
	"2.5.4.44": "generationQualifier", "2.5.4.46": "dnQualifier", "2.5.4.65": "pseudonym", "2.5.4.97": "organizationIdentifier",
	"1.2.840.113549.1.9.1": "emailAddress", "1.2.840.113549.1.9.2": "unstructuredName",
}

// certificateIdentity keeps every part of the subject, in its order. [pkix.Name] does neither.
func certificateIdentity(certificate *x509.Certificate, host string) (who identity, ok bool) {
	var subject []attributeSET
	texts := certificate.Subject.Names // in the subject's order
	if _, err := asn1.Unmarshal(certificate.RawSubject, &subject); err != nil || certificate.Subject.String() == "" || len(texts) != len(slices.Concat(subject...)) {
		return who, false
	}
	var kafka, openssl []string
	for _, set := range subject {
		var kafkaSet, opensslSet []string
		for _, a := range set {
			oid, text := a.Type.String(), fmt.Sprint(texts[0].Value)
			texts = texts[1:]
			inKafka, inOpenssl := fmt.Sprintf("%s=#%x", oid, a.Value.FullBytes), fmt.Sprintf("%s=#%X", oid, a.Value.FullBytes)
			if keyword := keywords[oid]; keyword != "" {
				inKafka, inOpenssl = keyword+"="+escape(text, false), keyword+"="+escape(text, true)
			}
			if keyword := opensslKeywords[oid]; keyword != "" {
				inOpenssl = keyword + "=" + escape(text, true)
			}
			kafkaSet, opensslSet = append(kafkaSet, inKafka), slices.Insert(opensslSet, 0, inOpenssl)
		}
		kafka, openssl = slices.Insert(kafka, 0, strings.Join(kafkaSet, "+")), slices.Insert(openssl, 0, strings.Join(opensslSet, "+"))
	}
	who = identity{principals: slices.Compact([]string{userPrefix + strings.Join(kafka, ","), userPrefix + strings.Join(openssl, ",")}), host: host}
	if former := userPrefix + certificate.Subject.String(); !slices.Contains(who.principals, former) {
		who.former, who.lossy = former, losesParts(certificate.Subject)
	}
	return who, true
}

// losesParts reports whether [pkix.Name.String] leaves something out. It has room for one common name and one serial number.
func losesParts(name pkix.Name) bool {
	kept := map[string]string{"2.5.4.3": name.CommonName, "2.5.4.5": name.SerialNumber}
	for _, a := range name.Names {
		if text, single := kept[a.Type.String()]; single {
			if text == "" {
				return true
			}
			kept[a.Type.String()] = ""
		}
	}
	return false
}

// escape follows RFC 2253, which leaves Kafka and openssl room to differ.
func escape(text string, asOpenssl bool) string {
	var escaped strings.Builder
	for i, c := range []byte(text) {
		switch {
		case c == 0, asOpenssl && (c < ' ' || c > '~'):
			fmt.Fprintf(&escaped, `\%02X`, c)
			continue
		case strings.IndexByte(`,+"\<>;`, c) >= 0, c == ' ' && (i == 0 || i == len(text)-1), c == '#' && i == 0, !asOpenssl && (c == '#' || c == '='):
			escaped.WriteByte('\\')
		}
		escaped.WriteByte(c)
	}
	return escaped.String()
}

// parseHost takes an address in any spelling, or a range.
func parseHost(host string) (_ netip.Prefix, ok bool) {
	if address, err := netip.ParseAddr(host); err == nil {
		address = address.Unmap().WithZone("")
		return netip.PrefixFrom(address, address.BitLen()), true
	}
	network, err := netip.ParsePrefix(host)
	if mappedBits := 128 - 32; network.Addr().Is4In6() && network.Bits() >= mappedBits {
		network = netip.PrefixFrom(network.Addr().Unmap(), network.Bits()-mappedBits)
	}
	return network, err == nil
}

func coversHost(named, host string) bool {
	if named == Wildcard || named == host {
		return true
	}
	network, isNetwork := parseHost(named)
	client, isAddress := parseHost(host)
	return isNetwork && isAddress && network.Contains(client.Addr())
}

// misspeltSubject finds the ways in which other tools write a subject: with slashes, with spaces, or with keywords of their own.
var misspeltSubject = regexp.MustCompile(`^User:(/\w+=|[\w.]+ =)|^User:([\w.]+=.*[^\\][,+])?( +[\w.]+ ?|cn|ou?|dc|c|l|st|uid|E|S|EMAILADDRESS)=`)

// checkDenial refuses a new denial that could match no client, since whoever made it would rely on it. Stored ones are not held to this.
func (p *Policy) checkDenial(acl format.ACL) error {
	name, isUser := strings.CutPrefix(acl.Principal, userPrefix)
	switch _, isNetwork := parseHost(acl.Host); {
	case acl.Permission != deny:
	case !isNetwork && acl.Host != Wildcard:
		return invalid("a denial's host is an IP address, a range such as 10.0.0.0/8, or *")
	case !isUser:
		return invalid("a denial's principal is written User:NAME")
	case misspeltSubject.MatchString(acl.Principal) && p.credentialsOf(name) == nil:
		return invalid(`write a subject as "openssl x509 -noout -subject -nameopt RFC2253" does, such as CN=till,O=Kestrel`)
	}
	return nil
}
