package group

import (
	"testing"
	"time"

	"driftlog/internal/coordinator/shard"
)

// A wearyClient joins again whenever it is offered its own id, or has lost its coordinator. Only the first gives it a new session's retries.
type wearyClient struct {
	*rig
	Identity
	joining shard.Pending[Joined]
	// age is that of its join, and oldest the most that this has been.
	age, oldest time.Duration
	renewals    int
}

func (c *wearyClient) send() {
	request := joinRequest(c.Identity)
	request.TakesOffer, request.Wearies = true, true
	c.joining = c.Join(request)
}

// wait reports whether it has its generation by then.
func (c *wearyClient) wait(d time.Duration) (joined bool) {
	for range d / maxTickGap {
		c.pass(maxTickGap)
		c.age += maxTickGap
		if c.oldest = max(c.oldest, c.age); !c.joining.Ready() {
			continue
		}
		got := answer(c.rig, c.joining)
		if wantEqual(c.rig, got.Member, c.Member); !got.Offer {
			return true
		}
		c.age, c.renewals = 0, c.renewals+1
		c.send()
	}
	return false
}

func TestAJoinThatWaitsForADeadMemberNeverGrowsAsOldAsItsSession(t *testing.T) {
	for _, tenure := range []time.Duration{time.Second, 3 * time.Second, rebalanceTimeout} {
		r := newRig(t)
		leader, _ := r.stablePair("", "")
		c, waited := &wearyClient{rig: r, Identity: leader}, time.Duration(0)
		for c.send(); !c.wait(tenure); c.send() {
			if waited += tenure; waited > 2*sessionTimeout {
				t.Fatalf("with an owner for each %v, no generation has formed", tenure)
			}
			r.takeOver()
		}
		if members := r.describe().Members; len(members) != 1 || c.oldest > 2*quietTime {
			t.Errorf("with an owner for each %v, the group has %d members, and a join grew %v old", tenure, len(members), c.oldest)
		}
	}
}

func TestNoJoinIsRenewedWhileTheOthersAreInTouch(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	c := &wearyClient{rig: r, Identity: leader}
	c.send()
	for range 2 * quietTime / time.Second {
		r.heartbeat(follower)
		wantEqual(r, c.wait(time.Second), false)
	}
	r.join(follower)
	wantEqual(r, []any{c.wait(time.Second), c.renewals}, []any{true, 0})
}

func TestARoundWaitsForAMemberWhoseJoinIsBeingRenewed(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	c := &wearyClient{rig: r, Identity: leader}
	c.send()
	r.pass(quietTime + maxTickGap)
	wantEqual(r, answer(r, c.joining).Offer, true)
	late := r.join(follower)
	r.pass(time.Second)
	wantWaiting(r, late)
	c.send()
	joined := answer(r, c.joining)
	wantEqual(r, []any{joined.Leader, len(joined.Members), answer(r, late).Generation}, []any{leader.Member, 2, joined.Generation})
}
