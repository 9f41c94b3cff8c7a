package compat

import (
	"hash/crc64"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// An instant is the time since the server started. It is never 0, which stands for none.
type instant = time.Duration

// An Observer is told which workarounds clients get, for the log and the metrics.
type Observer interface {
	// Recognized is for a client that has named its software, and Suspected for one that is known by its traits.
	Recognized(software, version string, matched Set)
	Suspected(matched Set)
}

// A Registry is what a node remembers of its clients across their connections.
type Registry struct {
	epoch    time.Time
	observer Observer

	greeters      greeters
	oldest        *OldestGreeters
	beginnings    beginnings
	senders       senders
	refusedGroups refusedGroups
	// fragileMembers counts the open connections of [Conn.NoteClassicMember].
	fragileMembers atomic.Int64
}

// NewRegistry takes the time of the instant 0.
func NewRegistry(epoch time.Time, oldest *OldestGreeters, observer Observer) *Registry {
	return &Registry{epoch: epoch, oldest: oldest, observer: observer, senders: senders{byKey: map[uint64]*namesakes{}}}
}

// TimeOf is the time of an instant.
func (r *Registry) TimeOf(i instant) time.Time { return r.epoch.Add(i) }

// A Socket says what the server has seen of a connection. None of its methods waits or changes anything.
type Socket interface {
	// Host is the client's address, without the port, or that of its door if the door is not trusted.
	Host() string
	// Principal is the user that the client has logged in as.
	Principal() string
	// Followed reports whether more than the request at hand has been read, and Unread whether more is still to be read.
	Followed() bool
	Unread() bool
	// HungUp reports whether the client has closed its end.
	HungUp() bool
	// BulkBegun changes whenever another Produce request has come.
	BulkBegun() uint32
}

// A Conn is what is known of the client on one connection.
type Conn struct {
	registry *Registry
	socket   Socket
	accepted instant
	// door is nil unless the client came through one.
	door *doorClient

	// workarounds is the [Set] that its ApiVersions matched.
	workarounds atomic.Uint64
	// greeting is one more than the version of its ApiVersions, or 0.
	greeting atomic.Int32
	// unnamed says that its ApiVersions was too old to name its software, as KafkaJS's and kafka-go's are.
	unnamed atomic.Bool
	// discovered says that the client had this address from Metadata.
	discovered atomic.Bool

	producerState
	consumerState
	memberState
}

// Open is for a connection that was accepted just now, and made no earlier than notBefore.
func (r *Registry) Open(socket Socket, notBefore time.Time, now instant) *Conn {
	c := &Conn{registry: r, socket: socket, accepted: now}
	c.origin.since = notBefore
	return c
}

type doorClient struct {
	host   string
	broker int
}

// CameThroughDoor follows Open. The door need not be trusted: host only tells its clients apart, and from all direct ones.
func (c *Conn) CameThroughDoor(host string, broker int) {
	c.door = &doorClient{host, broker}
}

// Machine is the client's address, by which its connections are matched with each other. Behind a door it is the door's word,
// trusted or not, since one client may come through several. So it may deny a right, and grant none: that is for [Socket.Host].
func (c *Conn) Machine() string {
	if c.door != nil {
		return c.door.host
	}
	return c.socket.Host()
}

// BearsReconnection reports whether the client is known to lose nothing but a moment if its connection ends between two requests.
func (c *Conn) BearsReconnection() bool {
	return c.Gets(NudgeProducer) && !c.LacksIdempotence() && !c.IsMember()
}

// RedialsAtOnce is true of a client that loses less time by a reset than by an orderly end. franz-go reads no idle connection, so
// it learns of the end with its next request. After a reset that write fails, and it dials again with no back-off.
func (c *Conn) RedialsAtOnce() bool { return c.Gets(NudgeProducer) && !c.HasProduced() }

// RepeatsAdminRequests is true of Java and franz-go, whose admin clients try again by themselves when a connection ends.
func (c *Conn) RepeatsAdminRequests() bool { return c.Gets(NudgeProducer) && !c.Gets(SlowRevocation) }

// Closed is called once. Requests may still be running.
func (c *Conn) Closed() {
	c.registry.senders.leave(c)
	if c.fragility.Swap(memberGone) == memberCounted {
		c.registry.fragileMembers.Add(-1)
	}
}

// Bytes is the memory of what the connection remembers more of as it goes.
func (c *Conn) Bytes() int {
	return c.gaps.bytes() + c.runs.bytes() + int(c.skipCount.Load())*skipBytes
}

// Accepted is when the connection was opened.
func (c *Conn) Accepted() instant { return c.accepted }

// Discovered reports whether the client had this node's address from Metadata, and not as a seed.
func (c *Conn) Discovered() bool { return c.discovered.Load() }

// Gets reports whether the client is one of those that a workaround is for. Outside this package it is only for package steer.
func (c *Conn) Gets(w Set) bool { return Set(c.workarounds.Load()).Has(w) }

// InNoRow is true of a client that is not known, or only for how its batches are kept in order or refused, and how it finds new nodes.
func (c *Conn) InNoRow() bool {
	return !c.Gets(^(ForOrder | ListBootstrap | AbortsByItself | WholeTopics | NoBumps | RefusalLast | StartBeforeMarkers | TextInCommits))
}

// greetingVersion is that of its ApiVersions, or -1.
func (c *Conn) greetingVersion() int16 { return int16(c.greeting.Load()) - 1 }

// Asked is told of each request, by the connection's reader.
func (c *Conn) Asked(correlationID int32) { c.origin.traits.Asked(correlationID) }

// A Request is the header of a request, and the connection that it came on.
type Request struct {
	*Conn
	Key           kmsg.Key
	Version       int16
	CorrelationID int32
	ClientID      string
	// Began is when the first of it was read, and Arrived when the last was.
	Began, Arrived instant
}

// Client is who sent the request, as any node would tell.
func (r Request) Client() Client {
	if r.door != nil {
		return ClientOf("door "+r.door.host, r.ClientID)
	}
	return ClientOf(r.socket.Host(), r.ClientID)
}

// Recognize is for an ApiVersions request of a version that is served. A later one with no name is only a ping, and changes nothing.
func (r Request) Recognize(req *kmsg.ApiVersionsRequest) {
	if req.ClientSoftwareName == "" && r.greeting.Load() > 0 && !r.unnamed.Load() {
		return
	}
	r.unnamed.Store(req.ClientSoftwareName == "")
	r.notSarama.Store(!sarama.is(req.ClientSoftwareName, req.ClientSoftwareVersion))
	r.oldSarama.Store(isOldSarama(req.ClientSoftwareName, req.ClientSoftwareVersion))
	r.repeatsListings.Store(java.is(req.ClientSoftwareName, "") || franzGo.is(req.ClientSoftwareName, ""))
	r.appendsListings.Store(franzGo.before("1.21.7").include(req.ClientSoftwareName, req.ClientSoftwareVersion))
	r.greeting.Store(int32(r.Version) + 1)
	r.discovered.Store(req.ClusterID != nil)
	matched := Match(req.ClientSoftwareName, req.ClientSoftwareVersion)
	r.workarounds.Store(uint64(matched))
	r.registry.observer.Recognized(req.ClientSoftwareName, req.ClientSoftwareVersion, matched)
	r.rememberGreeter()
}

// Greeted is for any ApiVersions request, whose answer a client waits for. Without that, its first batch may have waited in the listen backlog.
func (r Request) Greeted(software string, now time.Time) {
	if o := &r.origin; o.client == 0 {
		o.since = now
		o.traits.Greeted(r.Version, software)
	}
}

// LooksLikeKafkaJS is for Metadata, Produce and Fetch. See [MayBeKafkaJS].
func (r Request) LooksLikeKafkaJS() bool {
	return MayBeKafkaJS(r.Key, r.Version, r.greetingVersion())
}

// IsNameless is true of kafka-go's Transport, unless that has been given a client.id.
func (r Request) IsNameless() bool { return r.ClientID == "" && r.InNoRow() }

// AiokafkaMetadataVersion is the newest that aiokafka sends.
const AiokafkaMetadataVersion = 5

// MayBeAiokafka is for Metadata, and is true of few others. It does not name its software, and nor do KafkaJS and kafka-go, which send later versions.
func (r Request) MayBeAiokafka() bool {
	return r.InNoRow() && r.unnamed.Load() && r.ClientID != "" && r.Version <= AiokafkaMetadataVersion
}

// A Client is a client as every node knows it. Key is a hash of its id and, as a rule, its address. Zone is empty unless it has named one.
type Client struct {
	Key  uint64
	Zone string
}

// zoneMark, in a client.id such as "checkout,zone=us-east-1a", asks for nodes in that zone. Metadata has no field for one.
const zoneMark = "zone="

var clientHash = crc64.MakeTable(crc64.ECMA)

// hashClient is [crc64.Update]. That has a frame of 16 KiB, which would give each waiting fetch a stack of 32.
func hashClient(sum uint64, texts ...string) uint64 {
	sum = ^sum
	for _, text := range texts {
		for i := range len(text) {
			sum = clientHash[byte(sum)^text[i]] ^ sum>>8
		}
	}
	return ^sum
}

// ClientOf leaves out the address of a client that asks for the fence. Nodes may see it at different ones, and
// an owner that took it for two producers would store its late batches.
func ClientOf(host, clientID string) (client Client) {
	for part := range strings.SplitSeq(clientID, ",") {
		if zone, named := strings.CutPrefix(part, zoneMark); named {
			client.Zone = zone
		} else if part == FenceMark {
			host = ""
		}
	}
	client.Key = hashClient(0, host, " ", clientID)
	return client
}
