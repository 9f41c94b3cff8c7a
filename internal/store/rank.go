package store

import "context"

// A Rank says how a request goes on once the store has refused it with a 503. A store that is at its limit refuses
// whatever comes next, so the share that a kind of request gets is the share of the attempts that it makes.
type Rank int8

const (
	// Routine is for what no client waits for, such as a poll or a standby's reads. It waits for up to a second.
	Routine Rank = iota - 1
	// Usual is tried again at once, unless its class is paced, it is one of a crowd, or the node's own slots are being refused.
	Usual
	// Takeover never gives way, and is tried again with twins.
	Takeover
)

// A Ranked client gives all of its requests one rank.
type Ranked struct {
	Client
	Rank Rank
}

func (c Ranked) Start(ctx context.Context, r Request) Pending {
	r.Rank = c.Rank
	return c.Client.Start(ctx, r)
}

// Routinely returns a Client for polling: its requests are [Routine] and [Request.Impatient].
func Routinely(c Client) Client { return Ranked{Impatient(c), Routine} }
