package bench

import (
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// minMetadataAge is as in RecommendedOptions.
const minMetadataAge = 100 * time.Millisecond

// A refresh is how far a lightClient has got with asking for Metadata. It asks as Java's client
// does: after a refusal or a broken connection, and when what it has is old; once at a time, on
// the connection with the fewest requests.
type refresh struct {
	wanted bool
	// resting is set from one request until a pause after its outcome.
	resting bool
	// tries counts the requests since it last had nothing to ask, and lengthens the pause.
	tries int
}

// refreshWhenOld begins at a random point of the first period, or all clients would ask at once.
func (c *lightClient) refreshWhenOld(after time.Duration) {
	c.aging = time.AfterFunc(after, func() {
		c.do(func() {
			c.refresh.wanted = true
			c.refreshWhenOld(c.MetadataAge)
		})
	})
}

func (c *lightClient) askIfWanted() {
	if !c.refresh.wanted || c.refresh.resting {
		return
	}
	var idlest *link
	for _, l := range c.links {
		if l.conn != nil && len(l.requests) < maxInFlight && (idlest == nil || len(l.requests) < len(idlest.requests)) {
			idlest = l
		}
	}
	if idlest != nil {
		c.refresh = refresh{resting: true, tries: c.refresh.tries + 1}
		c.counts.metadata.Add(1)
		c.request(idlest, &kmsg.MetadataRequest{Version: metadataVersion, Topics: []kmsg.MetadataRequestTopic{{Topic: &c.topic}}}, nil)
	} else if len(c.links) == 0 {
		c.linkTo(c.brokers[rand.IntN(len(c.brokers))])
	}
}

// told takes a Metadata reply, and closes the idle connections that it has no more use for. A stock
// client keeps those for minutes, which the limit on open files does not allow here.
func (c *lightClient) told(l *link, reply *kmsg.MetadataResponse) {
	c.takeOldest(l)
	if brokers := c.routes.learn(reply); len(brokers) > 0 {
		c.brokers = brokers
	}
	whole := !c.routes.uses("")
	for address, other := range c.links {
		if whole && other.conn != nil && len(other.requests) == 0 && !c.routes.uses(address) {
			delete(c.links, address)
			other.hangUp()
		}
	}
	c.refresh.wanted = false // whatever still has no route says so again
	c.rest()
}

func (c *lightClient) rest() {
	c.refresh.resting = true
	time.AfterFunc(max(minMetadataAge, quickBackoff(c.refresh.tries)), func() {
		c.do(func() {
			if c.refresh.resting = false; !c.refresh.wanted {
				c.refresh.tries = 0
			}
		})
	})
}
