package e2e

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
)

// A connection has no session between a SASL handshake and its end, so no request that a certificate has let in may still be at work then.
func TestALoginBehindOtherRequestsCrashesNoDeputy(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512,plain")
	s.asRoot("topic create payments -p 1")
	owner := ownerOfGroup(s.ctx, t, s.Running(), func(node *localcluster.Node) tool { return s.toolOf(node, "root", rootPassword) })
	deputy, config := otherThan(owner, s.Cluster), s.ca.ClientConfig(s.issue("ops").Certificate)
	config.ServerName, _, _ = net.SplitHostPort(deputy.KafkaAddr)
	describe := &kmsg.DescribeGroupsRequest{Version: 2}
	for i := range 150 {
		describe.Groups = append(describe.Groups, fmt.Sprint(i))
	}
	handshake := &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}
	frames := slices.Concat(frameOf(describe), frameOf(describe), frameOf(handshake),
		frameOf(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00root\x00" + rootPassword)}))
	for range 50 {
		c := &plainClient{tls.Client(dialTool(s.ctx, t, deputy), config)}
		_, err := c.Write(frames)
		must(t, err)
		for range 4 {
			must(t, c.discard())
		}
		c.Close()
	}
}
