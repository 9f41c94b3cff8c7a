package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func TestAUserThatReplacesItsOwnPasswordIsAnsweredBeforeItIsCutOff(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		c, other := s.loginAs("root"), s.loginAs("root")
		s.fake.change(func() { s.fake.policySpreadsIn = 5 * time.Second })
		req, _ := auth.SetPassword("root", "another")
		began := time.Now()
		c.send(req)
		if other.expectClosed(); time.Since(began) > 2*time.Second {
			t.Errorf("its other connection lasted %v", time.Since(began))
		}
		expectCode(t, "the change", receive[*kmsg.AlterUserSCRAMCredentialsResponse](c, req).Results[0].ErrorCode, nil)
		if c.expectClosed(); time.Since(began) > 7*time.Second {
			t.Errorf("the connection lasted %v", time.Since(began))
		}
	})
}
