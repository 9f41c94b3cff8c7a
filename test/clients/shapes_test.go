//go:build clients

package clients

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/console"
	"driftlog/internal/tools/localcluster"
)

// A shape is how a rig's nodes share the work. Unless it says otherwise there is one lane, with every node in its crew.
type shape = func(*rig)

func withNodeFlags(flags ...string) func(*rig) {
	return func(r *rig) { r.nodeFlags = append(r.nodeFlags, flags...) }
}

const laneANode = "--lane-load=0"

var oneCrew, aLaneEach shape = withNodeFlags(), withNodeFlags(laneANode)

func inEachShape(t *testing.T, test func(*testing.T, shape)) {
	t.Parallel()
	t.Run("crew", func(t *testing.T) { test(t, oneCrew) })
	t.Run("lanes", func(t *testing.T) { test(t, aLaneEach) })
}

// A role finds the node that a fault is to strike. A group's coordinator is the owner of a lane.
type role func(*rig) *localcluster.Node

func inEachRole(t *testing.T, test func(*testing.T, shape, role)) {
	t.Parallel()
	t.Run("owner", func(t *testing.T) { test(t, oneCrew, (*rig).coordinator) })
	t.Run("member", func(t *testing.T) { test(t, merging, (*rig).busiestMember) })
	t.Run("lanes", func(t *testing.T) { test(t, aLaneEach, (*rig).coordinator) })
}

// busiestMember has served the most to readers.
func (r *rig) busiestMember() (busiest *localcluster.Node) {
	r.Helper()
	owner, most := r.coordinator(), 0.0
	r.waitFor("a member to serve a reader", func() bool { // one that asks for its offsets one at a time begins at the owner
		for _, node := range r.cluster.Running() {
			if served := r.metric(readAsMember, node); node != owner && served > most {
				busiest, most = node, served
			}
		}
		return busiest != nil
	})
	return busiest
}

func (r *rig) page(node *localcluster.Node, path string) []byte {
	r.Helper()
	response, err := http.Get("http://" + node.HTTPAddr + path)
	r.must(err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	r.must(err)
	return page
}

// metric sums the series that begin so.
func (r *rig) metric(prefix string, nodes ...*localcluster.Node) (sum float64) {
	r.Helper()
	for _, node := range nodes {
		for line := range strings.Lines(string(r.page(node, "/metrics"))) {
			if strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64)
				r.must(err)
				sum += value
			}
		}
	}
	return sum
}

// waitToMeet returns once every node knows that all are ready, so that a new topic is spread over them all.
func (r *rig) waitToMeet() {
	r.Helper()
	r.waitToShow("that all nodes are ready", func(o console.Overview) bool {
		return len(slices.DeleteFunc(o.Nodes, func(n console.Node) bool { return n.Condition != "ready" })) == len(r.cluster.Running())
	})
}

func (r *rig) waitToShow(what string, shows func(console.Overview) bool) {
	r.Helper()
	for _, node := range r.cluster.Running() {
		r.waitFor(node.Name+" to know "+what, func() bool {
			var o console.Overview
			return json.Unmarshal(r.page(node, "/api/overview"), &o) == nil && shows(o)
		})
	}
}

// waitForCrew returns once every node knows of one lane, with all nodes in its crew.
func (r *rig) waitForCrew() {
	r.Helper()
	r.waitToShow("the whole crew", func(o console.Overview) bool {
		return slices.ContainsFunc(o.Lanes, func(l console.Lane) bool { return l.Owner != nil && len(l.Members) == len(r.cluster.Running())-1 })
	})
}

// waitForEveryNodeToWork returns once each is a member or, with a lane each, owns some partitions.
func (r *rig) waitForEveryNodeToWork() {
	r.Helper()
	wanted := nodes
	if !slices.Contains(r.nodeFlags, laneANode) {
		wanted = 1
		r.waitForCrew()
	}
	r.waitFor("the partitions' owners", func() bool {
		topics, err := r.admin.ListTopics(r.ctx, r.name)
		owners := map[int32]bool{}
		for _, partition := range topics[r.name].Partitions {
			if partition.Leader < 0 {
				return false
			}
			owners[partition.ISR[0]] = true
		}
		if err != nil || len(owners) != wanted {
			return false
		}
		// A lane without an owner may have a node that serves its readers. Only an owner deletes, even nothing.
		nothing := kadm.Offsets{}
		topics.EachPartition(func(p kadm.PartitionDetail) { nothing.AddOffset(r.name, p.Partition, 0, -1) })
		deleted, err := r.admin.DeleteRecords(r.ctx, nothing)
		return err == nil && deleted.Error() == nil
	})
}
