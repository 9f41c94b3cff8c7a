//go:build synctests

package virtual_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

// Whatever the client has sent behind the lookup waits as long, and franz-go with short timeouts gives up on all of it after a second.
func TestAMemberThatIsCutOffFromItsOwnerSoonNamesItAsCoordinator(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		owner, member := busyCluster(t, c, shapes["one-lane"])
		conn, err := c.ClientHost().Dial(t.Context(), "tcp", member.Address)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Network.Cut(func(a, b netip.Addr) bool { return a == owner.Host.IP && b == member.Host.IP })()
		time.Sleep(700 * time.Millisecond)

		asked := time.Now()
		named := pipeline(t, conn, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "readers"}).(*kmsg.FindCoordinatorResponse)
		if took := time.Since(asked); took > 750*time.Millisecond || named.Host != owner.Host.IP.String() {
			t.Errorf("after %v it named %s, with code %d, and the owner is %s", took, named.Host, named.ErrorCode, owner.Address)
		}
	})
}
