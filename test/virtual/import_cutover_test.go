//go:build synctests

package virtual_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

// A startWatcher takes and calls before when its client is about to ask where partitions start.
type startWatcher struct {
	net.Conn
	before *atomic.Pointer[func()]
}

func (w startWatcher) Write(frame []byte) (int, error) {
	const earliest = "\xff\xff\xff\xff\xff\xff\xff\xfe"
	if int16(binary.BigEndian.Uint16(frame[4:])) == kmsg.ListOffsets.Int16() && bytes.Contains(frame, []byte(earliest)) {
		if do := w.before.Swap(nil); do != nil {
			(*do)()
		}
	}
	return w.Conn.Write(frame)
}

func TestAFollowerThatHasNotNoticedTheCutoverDoesNotFollowTheTidyingOfTheSource(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m, host := startMigration(t, c), c.ClientHost()
		var before atomic.Pointer[func()]
		m.config.Source = append(slices.Clip(m.config.Source), kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := host.Dial(ctx, network, address)
			return startWatcher{conn, &before}, err
		}))
		m.from.commitOrders("billing", 5)
		ended, surveyed, tidied := m.follow(), make(chan struct{}), make(chan struct{})
		before.Store(new(func() { close(surveyed); <-tidied }))
		<-surveyed
		m.cutOver()
		m.from.did(m.from.Admin().DeleteGroup(t.Context(), "billing"))
		var all kadm.Offsets
		all.AddOffset(orders, 0, 10, -1)
		m.from.did(m.from.Admin().DeleteRecords(t.Context(), all))
		time.Sleep(4 * time.Second) // for commits to come round
		close(tidied)
		m.to.did(nil, <-ended)
		m.to.wantCommit("billing", 5)
		m.to.wantOrdersBetween(0, 10)
	})
}

func TestAFollowerWhoseLastTopicHasGoneFromTheSourceClaimsNoCutover(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMigration(t, c)
		ended, fetching, deleted := m.follow(), make(chan struct{}), make(chan struct{})
		m.source.beforeNext(kmsg.Fetch, "", func() { close(fetching); <-deleted })
		appendTo(t, m.from.Client, orders, "last")
		<-fetching
		m.from.deleteOrders()
		close(deleted)
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "shows no topic") {
			t.Errorf("the follower ends with %v", err)
		}
	})
}

// holdFollowersCommit returns once a follower is about to copy a change of the group billing in the source.
func (m *migration) holdFollowersCommit(change func()) (release func()) {
	m.from.commitOrders("billing", 5)
	ended, held, released := m.follow(), make(chan struct{}), make(chan struct{})
	m.target.beforeNext(kmsg.OffsetCommit, "billing", func() { close(held); <-released })
	change()
	select {
	case <-held:
	case <-time.After(followerLag):
		m.t.Fatal("the follower sends no commit")
	}
	return func() {
		close(released)
		m.t.Cleanup(func() { <-ended })
		time.Sleep(time.Second)
	}
}

func TestAPausedFollowerUndoesNoCommitThatWasMadeMeanwhile(t *testing.T) {
	for name, story := range map[string]func(*migration) (want int64){
		"by a consumer after the cutover": func(m *migration) int64 {
			defer m.holdFollowersCommit(func() { m.from.commitOrders("billing", 7) })()
			m.cutOver()
			m.to.commitOrders("billing", 10)
			return 10
		},
		"by an operator who goes back to where the follower saw it": func(m *migration) int64 {
			defer m.holdFollowersCommit(func() { m.from.commitOrders("billing", 7) })()
			m.cutOver()
			m.to.commitOrders("billing", 5)
			return 5
		},
		"by the cutover before its unlock": func(m *migration) int64 {
			release := m.holdFollowersCommit(func() { m.from.commitOrders("billing", 7) })
			m.from.commitOrders("billing", 9)
			m.target.beforeNext(kmsg.IncrementalAlterConfigs, "", release)
			m.cutOver()
			return 9
		},
		"in place of one that it deletes": func(m *migration) int64 {
			defer m.holdFollowersCommit(func() { m.from.did(m.from.Admin().DeleteGroup(m.t.Context(), "billing")) })()
			m.to.commitOrders("billing", 5)
			return 5
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMigration(t, c)
				m.to.wantCommit("billing", story(m))
			})
		})
	}
}
