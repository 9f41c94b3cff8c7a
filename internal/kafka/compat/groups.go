package compat

import (
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
)

// memberState is what a connection's requests about groups have shown.
type memberState struct {
	// member says that it has taken part in a group, and ownEpochs that it has committed a leader epoch.
	member, ownEpochs atomic.Bool
	// notSarama is known from ApiVersions. Sarama either names itself or sends no ApiVersions.
	notSarama       atomic.Bool
	oldSarama       atomic.Bool
	repeatsListings atomic.Bool
	appendsListings atomic.Bool
	// fragility is its part in [Registry.HasFragileMembers].
	fragility     atomic.Int32
	offsetFetches offsetFetches
}

// These are the stages of [memberState.fragility].
const (
	memberUncounted = iota
	memberCounted
	memberGone
)

// NoteMember is for a heartbeat or SyncGroup. It reports whether that is the connection's first.
func (c *Conn) NoteMember() (first bool) { return !c.member.Swap(true) }

// IsMember reports whether the connection has had such a request.
func (c *Conn) IsMember() bool { return c.member.Load() }

// MayHoldUpHeartbeat reports whether a heartbeat may be waiting in the client, behind its questions.
func (c *Conn) MayHoldUpHeartbeat() bool { return !c.notSarama.Load() }

// MayIgnoreListingError is true of what may be kafka-go or an older Sarama, which take a failed ListGroups for an empty one.
func (c *Conn) MayIgnoreListingError() bool { return !c.notSarama.Load() || c.unnamed.Load() }

// RepeatsListings is true of a client that, when one broker fails a listing, asks that one again and keeps the others' answers.
func (c *Conn) RepeatsListings() bool { return c.repeatsListings.Load() }

// AppendsListings is true of a franz-go that joins the brokers' lists without comparing names.
func (c *Conn) AppendsListings() bool { return c.appendsListings.Load() }

// MergesOldBrokersGroups is true of a librdkafka that asks the brokers of its last Metadata for their groups, and removes repeated names.
// Its deprecated call keeps them. That one is known by its version of ListGroups.
func (c *Conn) MergesOldBrokersGroups(version int16) bool {
	return version > 0 && c.Gets(NewcomersGroups)
}

// NoteCommittedEpoch is for a commit that has a leader epoch.
func (c *Conn) NoteCommittedEpoch() { c.ownEpochs.Store(true) }

// NoteClassicMember is for the requests that only a classic member's coordinator gets.
func (c *Conn) NoteClassicMember() {
	if c.door == nil && c.Gets(NudgeOnDeparture) && c.fragility.CompareAndSwap(memberUncounted, memberCounted) {
		c.registry.fragileMembers.Add(1)
	}
}

// HasFragileMembers reports whether a member is connected that gives up its session if its dials are refused.
func (r *Registry) HasFragileMembers() bool { return r.fragileMembers.Load() != 0 }

// SlowToSettle reports whether a partition must not be revoked from the client while it asks where to start.
func (c *Conn) SlowToSettle() bool { return c.Gets(SlowRevocation) }

// WeariesOfJoining is true of a member that retries a JoinGroup only until a session has passed since it first sent it.
func (c *Conn) WeariesOfJoining() bool { return c.Gets(RenewJoins) }

// NeedsSlowHeartbeats is true of a member under KIP-848 that drops its connection when a heartbeat takes longer than their interval.
func (c *Conn) NeedsSlowHeartbeats() bool { return c.Gets(RepeatOffsetFetch) }

// HeartbeatCode is for the outcome of a classic member's heartbeat.
func (c *Conn) HeartbeatCode(err error) int16 { return c.repeatingCode(RepeatHeartbeat, err) }

// OffsetFetchCode is for the outcome of one group of an OffsetFetch.
func (c *Conn) OffsetFetchCode(err error) int16 {
	return c.repeatingCode(RepeatOffsetFetch, err)
}

// repeatingCode is GroupCode for a request that librdkafka would not repeat, once it had found
// another coordinator. A storage error makes it do both. See journal/sessions.md.
func (c *Conn) repeatingCode(repeat Set, err error) int16 {
	code := GroupCode(err)
	moved := code == kerr.NotCoordinator.Code || code == kerr.CoordinatorNotAvailable.Code
	if moved && c.Gets(repeat) {
		return kerr.KafkaStorageError.Code
	}
	return code
}

// RejoinsIfRedirected is true of a client that may be KafkaJS, which gives up its partitions when a commit gets NOT_COORDINATOR.
func (c *Conn) RejoinsIfRedirected() bool { return c.unnamed.Load() }

// CommitTopicCode is for what the lookup of a commit's partition has found. It keeps a Java member from repeating a commit that can never be stored.
// A classic one stops only at REBALANCE_IN_PROGRESS, and then joins again. So it gets that in place of the code only if its assignment is out of date.
func (c *Conn) CommitTopicCode(code int16, generation int32) (_ int16, unlessOutdated bool) {
	if generation < 0 || !c.Gets(DeletedTopicCommits) || code != kerr.UnknownTopicOrPartition.Code && code != kerr.UnknownTopicID.Code {
		return code, false
	}
	return kerr.UnknownTopicOrPartition.Code, true
}

// CodeListAnew fails a listing of franz-go's. It would repeat any fitter code at one broker, and keep the others' answers.
var CodeListAnew = kerr.UnknownServerError.Code

// RepeatedIDsCode fails the call of a client that joins the brokers' lists of transactions without comparing ids. It is 0 for any other.
func (c *Conn) RepeatedIDsCode() int16 {
	switch {
	case c.AppendsListings():
		return CodeListAnew
	case c.Gets(ListedOnce):
		return kerr.CoordinatorNotAvailable.Code
	}
	return 0
}

// FailsOnNullNames is true of a client whose Metadata must name even a topic that is not known.
func (c *Conn) FailsOnNullNames() bool { return c.Gets(NoNullNames) }
