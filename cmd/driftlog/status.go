package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
)

const (
	groupsAskedAtOnce = 16
	versionsPatience  = 2 * time.Second
	// ownersPatience outlasts a planned change of owner, which is no reason to fail.
	ownersPatience, ownersPoll = 2 * time.Second, 100 * time.Millisecond
)

type status struct {
	Cluster      string         `json:"cluster"`
	WriteVersion format.Version `json:"write_version"`
	Topics       int            `json:"topics"`
	Partitions   int            `json:"partitions"`
	Ownerless    int            `json:"partitions_without_owner"`
	// OwnerlessLanes is null if the node that answered does not say.
	OwnerlessLanes []format.LaneID `json:"lanes_without_owner"`
	Nodes          []nodeStatus    `json:"nodes"`
	Groups         []groupStatus   `json:"groups"`
}

type nodeStatus struct {
	format.NodeStatus
	// Newest is the last version that its build reads, or 0 if it did not answer.
	Newest format.Version `json:"newest_version"`
}

// A groupStatus has -1 for a number that is not known.
type groupStatus struct {
	Group   string `json:"group"`
	State   string `json:"state"`
	Members int    `json:"members"`
	Lag     int64  `json:"lag"`
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show a cluster's nodes, and its groups' lag",
		Long: `Show a cluster's nodes, how many partitions each owns, and its groups' lag. The exit status is 1
if a partition or a lane has no owner, and so takes no writes. Crews, rates and latencies are in the
console, at any node's --http.`,
		Example: "  driftlog status\n  driftlog status --brokers node-7:9092 --json",
		Args:    cobra.NoArgs,
	}
	cmd.RunE = addClientFlags(cmd).admin(func(ctx context.Context, a adminCall, _ []string) error {
		s, err := askStatus(ctx, a)
		if err != nil {
			return err
		}
		if err = s.checkOwners(); err == nil { // or lag would wait for the owners
			var groups []groupStatus
			if groups, err = groupStatuses(ctx, a.Client); err != nil {
				err = fmt.Errorf("the groups are left out: %w", err)
			}
			s.Groups = append(s.Groups, groups...)
		}
		s.warn(a.Printer)
		return cmp.Or(a.Print(s, s.print), err)
	})
	return cmd
}

func askStatus(ctx context.Context, a adminCall) (status, error) {
	view, err := askView(ctx, a.kafka)
	for deadline := time.Now().Add(ownersPatience); view != nil && len(view.LanesWithoutOwner)+view.PartitionsWithoutOwner > 0 && time.Now().Before(deadline); {
		time.Sleep(ownersPoll)
		view, err = askView(ctx, a.kafka)
	}
	if err != nil {
		return status{}, err
	}
	metadata, err := a.Metadata(ctx)
	if err != nil {
		return status{}, err
	}
	s := statusOf(metadata)
	if view != nil {
		s.WriteVersion, s.Ownerless, s.Nodes = view.WriteVersion, view.PartitionsWithoutOwner, nil
		s.OwnerlessLanes = append([]format.LaneID{}, view.LanesWithoutOwner...)
		for _, node := range view.Nodes {
			s.Nodes = append(s.Nodes, nodeStatus{NodeStatus: node})
		}
	}
	s.addVersions(ctx, a.Client)
	return s, nil
}

// askView returns nil if the node that answers is of an earlier release.
func askView(ctx context.Context, client *kgo.Client) (view *format.ClusterStatus, err error) {
	req := kmsg.NewPtrDescribeClusterRequest()
	req.UnknownTags.Set(format.StatusTag, nil)
	resp, err := req.RequestWith(ctx, client)
	if err != nil {
		return nil, err
	}
	resp.UnknownTags.Each(func(tag uint32, value []byte) {
		if tag == format.StatusTag {
			err = json.Unmarshal(value, &view)
		}
	})
	return view, err
}

func (s status) checkOwners() error {
	const advice = `groups are left out. If that lasts, read the nodes' logs, see whether they can reach the store, and run "driftlog verify"`
	switch {
	case len(s.OwnerlessLanes) > 0:
		return fmt.Errorf("lanes %v and %d partitions have no owner, and take no appends or commits; %s", s.OwnerlessLanes, s.Ownerless, advice)
	case s.Ownerless > 0:
		return fmt.Errorf("%d partitions have no owner, and take no appends; %s", s.Ownerless, advice)
	case s.OwnerlessLanes != nil && !slices.ContainsFunc(s.Nodes, func(n nodeStatus) bool { return n.Condition == format.Ready.String() }):
		return fmt.Errorf("no node is ready; %s", advice)
	}
	return nil
}

func (s status) warn(out *cli.Printer) {
	if s.OwnerlessLanes == nil {
		out.Warn("the node that answered is too old to say which lanes have no owner, so this shows only what it tells Kafka clients")
	}
	sharing := map[string]int{}
	for _, node := range s.Nodes {
		sharing[node.Address]++
	}
	for _, address := range slices.Sorted(maps.Keys(sharing)) {
		if sharing[address] > 1 {
			out.Warn("%d nodes advertise %s, so clients take them for one broker; give each its own --advertise", sharing[address], address)
		}
	}
}

// statusOf goes by what Kafka clients are told, which is all that an earlier release says.
func statusOf(metadata kadm.Metadata) status {
	s := status{Cluster: metadata.Cluster, Topics: len(metadata.Topics), Groups: []groupStatus{}}
	owned := map[int32]int{}
	metadata.Topics.EachPartition(func(p kadm.PartitionDetail) {
		s.Partitions++
		owned[ownerOf(p)]++
	})
	s.Ownerless = owned[-1]
	for _, b := range metadata.Brokers {
		node := format.NodeStatus{Broker: b.NodeID, Address: net.JoinHostPort(b.Host, fmt.Sprint(b.Port)), Partitions: owned[b.NodeID]}
		if b.Rack != nil {
			node.Zone = *b.Rack
		}
		s.Nodes = append(s.Nodes, nodeStatus{NodeStatus: node})
	}
	return s
}

// ownerOf is -1 if there is none. The leader is only the node of the owner's crew that this client is sent to.
func ownerOf(p kadm.PartitionDetail) int32 {
	if p.Leader < 0 || len(p.ISR) == 0 {
		return -1
	}
	return p.ISR[0]
}

// addVersions does not wait long for a node that has failed.
func (s *status) addVersions(ctx context.Context, admin *kadm.Client) {
	ctx, cancel := context.WithTimeout(ctx, versionsPatience)
	defer cancel()
	answers, _ := admin.ApiVersions(ctx)
	for i, node := range s.Nodes {
		answer, asked := answers[node.Broker]
		if !asked || answer.Err != nil {
			continue
		}
		for _, f := range answer.Raw().SupportedFeatures {
			if f.Name == format.KafkaFeature {
				s.Nodes[i].Newest = format.Version(f.MaxVersion)
			}
		}
		for _, f := range answer.Raw().FinalizedFeatures {
			if f.Name == format.KafkaFeature {
				s.WriteVersion = max(s.WriteVersion, format.Version(f.MaxVersionLevel))
			}
		}
	}
}

func groupStatuses(ctx context.Context, admin *kadm.Client) ([]groupStatus, error) {
	listed, err := admin.ListGroups(ctx)
	if err != nil {
		return nil, err
	}
	groups := make([]groupStatus, len(listed))
	var asking errgroup.Group
	asking.SetLimit(groupsAskedAtOnce)
	for i, g := range listed.Sorted() {
		asking.Go(func() error {
			groups[i] = groupStatus{Group: g.Group, State: g.State, Members: -1, Lag: -1}
			if described, err := describeGroup(ctx, admin, g.Group); err == nil {
				groups[i].Members, groups[i].Lag = described.Members, described.Lag
			}
			return ctx.Err()
		})
	}
	return groups, asking.Wait()
}

func (s status) print(w io.Writer) {
	fmt.Fprintf(w, "Cluster %s. Nodes: %d. Topics: %d. Partitions: %d. Write version: %d.\n", s.Cluster, len(s.Nodes), s.Topics, s.Partitions, s.WriteVersion)
	cli.WriteTable(w, "\nNODE\tADDRESS\tPARTITIONS\tREADS UP TO\tCONDITION\tZONE", s.Nodes, func(n nodeStatus) []any {
		var newest any = n.Newest
		if n.Newest == 0 {
			newest = "no answer"
		}
		return []any{n.Broker, n.Address, n.Partitions, newest, cmp.Or(n.Condition, "-"), n.Zone}
	})
	if len(s.Groups) > 0 {
		cli.WriteTable(w, "\nGROUP\tSTATE\tMEMBERS\tLAG", s.Groups, func(g groupStatus) []any { return []any{g.Group, g.State, known(int64(g.Members)), known(g.Lag)} })
	}
}
