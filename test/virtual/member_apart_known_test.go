//go:build synctests

package virtual_test

import (
	"net/netip"
	"testing"
	"time"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

func TestAMemberThatIsCutOffFromItsOwnerAloneSoonLeavesTheMaps(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const promised, slack = 1200 * time.Millisecond, 500 * time.Millisecond
		owner, member := busyCluster(t, c, shapes["one-lane"])
		named := func() bool {
			leads, _ := offered(t, c, owner, member)
			return leads
		}
		c.Await("the member is named", named)
		c.Network.Cut(func(a, b netip.Addr) bool { return a == owner.Host.IP && b == member.Host.IP })
		began := time.Now()
		c.Await("the member is no longer named", func() bool { return !named() })
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("it was named for %v", took)
		} else if took > promised+slack {
			known.Shows(t, "named-while-apart", "it was named for %v", took)
		}
	})
}
