package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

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

// opensslKeywords are what "openssl x509 -nameopt RFC2253" has besides, or instead. A subject with one of its rarer ones must be written as Kafka does.
var opensslKeywords = map[string]string{
	"2.5.4.4": "SN", "2.5.4.5": "serialNumber", "2.5.4.9": "street", "2.5.4.12": "title", "2.5.4.13": "description",
	"2.5.4.15": "businessCategory", "2.5.4.17": "postalCode", "2.5.4.41": "name", "2.5.4.42": "GN", "2.5.4.43": "initials",
	"2.5.4.44": "generationQualifier", "2.5.4.46": "dnQualifier", "2.5.4.65": "pseudonym", "2.5.4.97": "organizationIdentifier",
	"1.2.840.113549.1.9.1": "emailAddress", "1.2.840.113549.1.9.2": "unstructuredName", "1.2.840.113549.1.9.8": "unstructuredAddress",
	"2.5.4.16": "postalAddress", "2.5.4.18": "postOfficeBox", "2.5.4.19": "physicalDeliveryOfficeName", "2.5.4.20": "telephoneNumber",
	"2.5.4.45": "x500UniqueIdentifier", "2.5.4.51": "houseIdentifier", "2.5.4.54": "dmdName", "2.5.4.72": "role", "2.5.4.100": "dnsName",
	"0.9.2342.19200300.100.1.3": "mail", "0.9.2342.19200300.100.1.9": "host",
	"1.3.6.1.4.1.311.60.2.1.1": "jurisdictionL", "1.3.6.1.4.1.311.60.2.1.2": "jurisdictionST", "1.3.6.1.4.1.311.60.2.1.3": "jurisdictionC",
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
			inKafka, inOpenssl := spell(a.Type.String(), fmt.Sprint(texts[0].Value), a.Value.FullBytes)
			texts = texts[1:]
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

// spell writes one part of a subject, which has a text and its encoding.
func spell(oid, text string, encoded []byte) (inKafka, inOpenssl string) {
	inKafka, inOpenssl = fmt.Sprintf("%s=#%x", oid, encoded), fmt.Sprintf("%s=#%X", oid, encoded)
	if keyword := keywords[oid]; keyword != "" {
		inKafka, inOpenssl = keyword+"="+escape(text, false), keyword+"="+escape(text, true)
	}
	if keyword := opensslKeywords[oid]; keyword != "" {
		inOpenssl = keyword + "=" + escape(text, true)
	}
	return inKafka, inOpenssl
}

// formerKeywords are those that only earlier builds wrote.
var formerKeywords = map[string]string{"2.5.4.5": "SERIALNUMBER", "2.5.4.17": "POSTALCODE"}

var subjectPart, escapedByte = regexp.MustCompile(`(\\.|[^,+])*`), regexp.MustCompile(`\\([[:xdigit:]]{2}|.)`)

// isSubject reports whether a certificate could go by a name: all its parts, read and written again, are as they were in one spelling.
func isSubject(name string) bool {
	var subject pkix.RDNSequence
	kafka, openssl := true, true
	for _, at := range subjectPart.FindAllStringIndex(name, -1) {
		part := name[at[0]:at[1]]
		a, encoded := parsePart(part)
		if a.Type == nil {
			return false
		}
		inKafka, inOpenssl := spell(a.Type.String(), fmt.Sprint(a.Value), encoded)
		kafka, openssl = kafka && part == inKafka, openssl && part == inOpenssl
		if subject == nil || name[at[0]-1] == ',' {
			subject = slices.Insert(subject, 0, nil)
		}
		subject[0] = append(subject[0], a)
	}
	var former pkix.Name
	former.FillFromRDNSequence(&subject)
	return (kafka || openssl || name == former.String()) && !strings.ContainsFunc(name, unicode.IsControl)
}

var subjectSet = regexp.MustCompile(`(\\.|[^,])+`)

func mayHaveSets(principal string) bool {
	return strings.Contains(principal, "+") && strings.Contains(principal, "=")
}

// withSortedSets is the same for principals that differ only in the order of parts which "+" joins.
// That order follows from a certificate's encoding, and means nothing.
func withSortedSets(principal string) string {
	return subjectSet.ReplaceAllStringFunc(strings.TrimPrefix(principal, userPrefix), func(set string) string {
		return strings.Join(slices.Sorted(slices.Values(subjectPart.FindAllString(set, -1))), "+")
	})
}

// parsePart is lenient, and returns no type for what it cannot read at all.
func parsePart(part string) (a pkix.AttributeTypeAndValue, encoded []byte) {
	oid, value, _ := strings.Cut(part, "=")
	for _, table := range []map[string]string{keywords, opensslKeywords, formerKeywords} {
		for number, keyword := range table {
			if keyword == oid {
				oid = number
			}
		}
	}
	if digits, isEncoded := strings.CutPrefix(value, "#"); isEncoded {
		encoded, _ = hex.DecodeString(digits)
		var raw asn1.RawValue
		if rest, err := asn1.Unmarshal(encoded, &raw); err != nil || len(rest) > 0 {
			return a, nil
		}
		a.Value = raw
	} else {
		a.Value = escapedByte.ReplaceAllStringFunc(value, func(escaped string) string {
			if decoded, err := hex.DecodeString(escaped[1:]); err == nil {
				return string(decoded)
			}
			return escaped[1:]
		})
	}
	for arc := range strings.SplitSeq(oid, ".") {
		number, _ := strconv.ParseUint(arc, 10, 31)
		a.Type = append(a.Type, int(number))
	}
	return a, encoded
}
