package textio

import (
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"regexp"
)

// blockStart also finds the first line of a block, cut short at the file's end.
var blockStart = regexp.MustCompile(`(?m)^(-----BEGIN|(-{1,5}|-----B|-----BE|-----BEG|-----BEGI)\z)`)

// ReadPEM refuses a file with a block that is cut short or damaged. Packages tls and x509 would skip that, and use the rest.
func ReadPEM(file string) ([]byte, error) {
	text, err := ReadFile(file)
	whole := 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		// Only the length is checked, since a system's bundle may have certificates that package x509 refuses.
		if _, err := asn1.Unmarshal(block.Bytes, new(asn1.RawValue)); err == nil || block.Type != "CERTIFICATE" {
			whole++
		}
	}
	if begun := len(blockStart.FindAllIndex(text, -1)); begun > whole {
		return nil, fmt.Errorf("%s is cut short or damaged: only %d of its %d PEM blocks can be read", file, whole, begun)
	}
	return text, err
}
