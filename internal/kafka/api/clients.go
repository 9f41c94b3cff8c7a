// Who is connected, for "driftlog clients", and which of them the cluster refuses or records. A connection only keeps
// its own figures. They are gathered when an operator asks, and never otherwise.

package api

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/timing"
)

const (
	// RateWindow is how long [Server.Clients] watches.
	RateWindow = timing.PeerAnswer
	// clientsPerPage bounds what one node says at once.
	clientsPerPage = 1000
	// maxIntroductions bounds the clients that are remembered for their later connections.
	maxIntroductions = 1 << 14
)

const reasonRefusedRelease = "this release of the client is in the cluster's " + catalog.RefuseClients

var errRefusedRelease = compat.Refuse(kerr.InvalidRecord.Code, reasonRefusedRelease)

// A profile is what a connection has shown of its client.
type profile struct {
	// named is nil until a request has had a client.id, or has named its software.
	named              atomic.Pointer[clientName]
	uses               atomic.Uint32
	produced, consumed atomic.Int64
}

// A clientName never changes.
type clientName struct {
	id string
	introduction
}

func (p *profile) name() clientName {
	if named := p.named.Load(); named != nil {
		return *named
	}
	return clientName{}
}

func (p *profile) use(uses format.Uses) {
	if format.Uses(p.uses.Load())&uses != uses {
		p.uses.Or(uint32(uses))
	}
}

func (p *profile) noteRequest(key kmsg.Key, bytes int) {
	switch key {
	case kmsg.Produce:
		p.produced.Add(int64(bytes))
	case kmsg.Fetch:
		p.use(format.Fetches)
	case kmsg.JoinGroup, kmsg.Heartbeat:
		p.use(format.IsClassicMember)
	case kmsg.ConsumerGroupHeartbeat:
		p.use(format.IsConsumerMember)
	}
}

func (p *profile) noteBatch(b batch.Batch) {
	switch {
	case b.Transactional():
		p.use(format.AppendsIdempotently | format.Transacts)
	case b.Idempotent():
		p.use(format.AppendsIdempotently)
	default:
		p.use(format.AppendsPlainly)
	}
}

// clientRoll is the server's part.
type clientRoll struct {
	// watching lets one question at a time go through the connections.
	watching sync.Mutex

	mu sync.Mutex
	// introductions are by [compat.Client.Key], for the clients that name themselves on one connection only.
	introductions map[uint64]introduction
}

// noteClientID is for a request whose client.id is not that of the one before.
func (c *call) noteClientID() {
	name, roll := c.conn.profile.name(), &c.conn.server.roll
	if name.id = c.clientID; name.software == "" && c.api.key != kmsg.ApiVersions {
		key := c.request().Client().Key
		roll.mu.Lock()
		name.introduction = roll.introductions[key]
		roll.mu.Unlock()
	}
	c.conn.profile.named.Store(&name)
}

func (c *call) noteSoftware(software, version string) {
	name, roll := c.conn.profile.name(), &c.conn.server.roll
	if software == "" {
		return
	}
	name.introduction = introduction{shorten(software), shorten(version)}
	if c.conn.profile.named.Store(&name); !compat.GreetsOnce(software, version) {
		return
	}
	key := c.request().Client().Key
	roll.mu.Lock()
	defer roll.mu.Unlock()
	if roll.introductions == nil {
		roll.introductions = map[uint64]introduction{}
	} else if _, known := roll.introductions[key]; !known && len(roll.introductions) == maxIntroductions {
		for other := range roll.introductions {
			delete(roll.introductions, other)
			break
		}
	}
	roll.introductions[key] = name.introduction
}

// isRefused reports whether the cluster's settings keep the client from events and groups. It may still do all else, such as change those settings.
func (c *conn) isRefused() bool {
	rules := c.server.backend.Topics.ClusterSettings().Refused
	if len(rules) == 0 {
		return false
	}
	name := c.profile.name()
	return slices.ContainsFunc(rules, func(r catalog.ClientRule) bool {
		return compat.IsRelease(name.software, name.version, r.Library, r.Release, r.Before)
	})
}

// unlessRefused keeps a refused client out of a group, where it would hold partitions that it cannot read.
func unlessRefused[Request, Answer any](c *conn, group string, ask func(Request) shard.Pending[Answer]) func(Request) shard.Pending[Answer] {
	if !c.isRefused() {
		return ask
	}
	c.noteRefused(auth.Read, auth.Group(group))
	return func(Request) shard.Pending[Answer] { return shard.Refused[Answer](kerr.GroupAuthorizationFailed) }
}

// noteRefused records why a client was turned away, since most errors have no room for that.
func (c *conn) noteRefused(op auth.Operation, r auth.Resource) {
	denial := audit.Denial(c.actor(), op, r.Type, r.Name)
	denial.ClientID, denial.Reason = c.profile.name().id, reasonRefusedRelease
	c.server.config.Audit.Note(c.ctx, denial)
}

func (c *conn) noteLogin() {
	if c.server.backend.Topics.ClusterSettings().AuditsLogins {
		c.server.config.Audit.Count(audit.Login(c.actor()))
	}
}

// noteRead is for a fetch that has brought some of a topic's batches. The audit log's own readers would never run out of things to read.
func (c *conn) noteRead(topic *catalog.Topic) {
	if c.server.backend.Topics.ClusterSettings().AuditsReads && topic.ID != format.AuditTopicID {
		c.server.config.Audit.Count(audit.Reading(c.actor(), topic.Name))
	}
}

// Clients returns a page of this node's own, after watching them for [RateWindow].
func (s *Server) Clients(ctx context.Context, q format.ClientsQuestion) (page format.ClientsPage, _ error) {
	type sample struct {
		*conn
		format.Client
	}
	var samples []sample
	s.roll.watching.Lock()
	for _, protocol := range s.transport.Protocols() {
		c := protocol.(*conn)
		if key, known := c.clientKey(); known && key.Contains(q.Match) && (q.After == nil || key.Compare(*q.After) > 0) {
			samples = append(samples, sample{c, format.Client{ClientKey: key, Produced: c.profile.produced.Load(), Consumed: c.profile.consumed.Load()}})
		}
	}
	s.roll.watching.Unlock()
	began := time.Now()
	if sleep(ctx, RateWindow); ctx.Err() != nil {
		return page, ctx.Err()
	}
	s.roll.watching.Lock()
	defer s.roll.watching.Unlock()
	perSecond := func(bytes int64) int64 { return int64(float64(bytes) / max(RateWindow, time.Since(began)).Seconds()) }
	clients := map[format.ClientKey]format.Client{}
	for _, before := range samples {
		sum, p := clients[before.ClientKey], &before.profile
		sum.Add(format.Client{
			ClientKey: before.ClientKey, Connections: 1, Uses: format.Uses(p.uses.Load()), Refused: before.isRefused(),
			Produced: perSecond(p.produced.Load() - before.Produced), Consumed: perSecond(p.consumed.Load() - before.Consumed),
		})
		clients[before.ClientKey] = sum
	}
	page.Clients = slices.SortedFunc(maps.Values(clients), func(a, b format.Client) int { return a.Compare(b.ClientKey) })
	if len(page.Clients) > clientsPerPage {
		page.Clients = slices.Clone(page.Clients[:clientsPerPage])
		page.Next = &page.Clients[clientsPerPage-1].ClientKey
	}
	return page, nil
}

// clientKey reports false of a connection that has not logged in, or has said nothing. JSON would change text that is not UTF-8, and so its order.
func (c *conn) clientKey() (_ format.ClientKey, known bool) {
	caller, name := c.caller.Load(), c.profile.name()
	if caller == nil || name == (clientName{}) && !c.worked.Load() {
		return format.ClientKey{}, false
	}
	text := func(s string) string { return strings.ToValidUTF8(s[:min(len(s), maxKeptClientIDBytes)], "?") }
	return format.ClientKey{User: text(caller.User()), Address: text(c.client.Machine()), ClientID: text(name.id), Software: text(name.software), Version: text(name.version)}, true
}

// listClients answers [format.ClientsTag], or else gives an error code.
func (s *Server) listClients(ctx context.Context, question []byte) (answer []byte, code int16) {
	var q format.ClientsQuestion
	switch {
	case !callerOf(ctx).Authorize(auth.Describe, auth.Cluster):
		return nil, kerr.ClusterAuthorizationFailed.Code
	case s.config.Guard != nil && s.backend.Access.InDoubt():
		return nil, kerr.RequestTimedOut.Code
	case len(question) > 16<<10 || json.Unmarshal(question, &q) != nil:
		return nil, kerr.InvalidRequest.Code
	}
	page, err := s.config.Clients(ctx, q)
	if err != nil {
		return nil, kerr.RequestTimedOut.Code
	}
	answer, _ = json.Marshal(page) // strings and numbers always encode
	return answer, 0
}
