package auth

import (
	"fmt"
	"net/netip"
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
	// statedHost is the address that a door which is not trusted gives for its client. Denials hold for it too, and grants do not.
	statedHost string
}

// isAt reports whether an ACL is for the client's address.
func (who identity) isAt(acl format.ACL) bool {
	return coversHost(acl.Host, who.host) || acl.Permission == deny && who.statedHost != "" && coversHost(acl.Host, who.statedHost)
}

func userIdentity(name, host string) identity {
	return identity{principals: []string{userPrefix + name}, host: host}
}

// grantees are the principals whose rights the client has.
func (who identity) grantees(p *Policy) []string {
	if who.former == "" || who.lossy || p.security.ExactSubjects {
		return who.principals
	}
	return append(slices.Clip(who.principals), who.former)
}

// alsoDeniedAs are further principals whose denials hold for the client: its former name, and its subject with the parts of a set in any order.
func (who identity) alsoDeniedAs(p *Policy) (principals []string) {
	if who.former != "" {
		principals = append(principals, who.former)
	}
	for _, principal := range who.principals {
		if mayHaveSets(principal) {
			principals = append(principals, p.deniedSets()[withSortedSets(principal)]...)
		}
	}
	if mayHaveSets(who.former) {
		principals = append(principals, p.deniedSets()[withSortedSets(who.former)]...)
	}
	return principals
}

// findDeniedSets returns the principals of denials that join parts of a subject by "+", by [withSortedSets].
func (p *Policy) findDeniedSets() map[string][]string {
	denied, last := map[string][]string{}, ""
	p.acls.Scan(func(acl format.ACL) bool {
		if acl.Permission == deny && acl.Principal != last && mayHaveSets(acl.Principal) {
			sorted := withSortedSets(acl.Principal)
			denied[sorted], last = append(denied[sorted], acl.Principal), acl.Principal
		}
		return true
	})
	return denied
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
		return who.principals[0], who.encodeHosts()
	}
	return principal, strings.Join(append([]string{who.encodeHosts(), fmt.Sprint(who.lossy)}, who.principals...), "\x00")
}

func decodeIdentity(principal, host string) identity {
	who := identity{principals: []string{principal}}
	if parts := strings.Split(host, "\x00"); len(parts) > 2 {
		who, host = identity{principals: parts[2:], former: principal, lossy: parts[1] == "true"}, parts[0]
	}
	who.host, who.statedHost = decodeHosts(host)
	return who
}

// encodeHosts puts the stated host in the zone of the other's IPv6 form. ACLs ignore a zone, so a node of an earlier build still judges by the door's address.
func (who identity) encodeHosts() string {
	door, err := netip.ParseAddr(who.host)
	if who.statedHost == "" || err != nil {
		return who.host
	}
	return netip.AddrFrom16(door.As16()).WithZone(who.statedHost).String()
}

func decodeHosts(encoded string) (host, statedHost string) {
	door, _ := netip.ParseAddr(encoded) // anything else has no zone
	if _, stated := parseHost(door.Zone()); !stated {
		return encoded, ""
	}
	return door.WithZone("").Unmap().String(), door.Zone()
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

// checkDenial refuses a new denial that could match no client, since whoever made it would rely on it. Stored ones are not held to this.
func (p *Policy) checkDenial(acl format.ACL) error {
	name, isUser := strings.CutPrefix(acl.Principal, userPrefix)
	switch _, isNetwork := parseHost(acl.Host); {
	case acl.Permission != deny:
	case !isNetwork && acl.Host != Wildcard:
		return invalid("a denial's host is an IP address, a range such as 10.0.0.0/8, or *")
	case !isUser:
		return invalid("a denial's principal is written User:NAME")
	case p.security.Tokens && (!p.security.Certificates || !strings.Contains(strings.TrimRight(name, "="), "=")):
		// A token's user may have any name, and is not recorded. Base64's padding is no attempt at a subject.
	case strings.Contains(name, "=") && p.credentialsOf(name) == nil && !isSubject(name):
		return invalid(`that is no user's name, and could be no certificate's: write a subject as Kafka does, such as CN=till,O=Kestrel\, Inc., ` +
			`or as "openssl x509 -noout -subject -nameopt RFC2253" does after "subject="`)
	}
	return nil
}
