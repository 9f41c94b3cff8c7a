package dns

import (
	"bufio"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
)

const (
	hostsPath = "/etc/hosts"
	// What lies beyond maxHostsBytes is left to the resolver.
	maxHostsBytes = 256 << 10
)

// inHostsFile reads the file anew. Go's resolver does not look at it again for five seconds.
func inHostsFile(path, host string) (addresses []string) {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	lines := bufio.NewReader(io.LimitReader(file, maxHostsBytes))
	for line, err := lines.ReadString('\n'); err == nil; line, err = lines.ReadString('\n') {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) > 1 && slices.ContainsFunc(fields[1:], func(name string) bool { return strings.EqualFold(name, host) }) {
			if address, err := netip.ParseAddr(fields[0]); err == nil {
				addresses = append(addresses, address.String())
			}
		}
	}
	return addresses
}
