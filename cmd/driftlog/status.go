package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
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
	Cluster        string              `json:"cluster"`
	WriteVersion   format.Version      `json:"write_version"`
	Topics         int                 `json:"topics"`
	Partitions     int                 `json:"partitions"`
	Ownerless      int                 `json:"partitions_without_owner"`
	OwnerlessLanes []format.LaneID     `json:"lanes_without_owner"`
	Nodes          []nodeStatus        `json:"nodes"`
	Doors          []format.DoorStatus `json:"doors"`
	Groups         []groupStatus       `json:"groups"`

	throughDoor bool
}

type nodeStatus struct {
	format.NodeStatus
	// Newest is the last version that its build reads, or 0 if it did not answer, or a door stands between.
	Newest format.Version `json:"newest_version"`
}

// A groupStatus has -1 for a number that is not known.
type groupStatus struct {
	Group      string `json:"group"`
	State      string `json:"state"`
	Members    int    `json:"members"`
	Lag        int64  `json:"lag"`
	LagSeconds int64  `json:"lag_seconds"`
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show a cluster's nodes and doors, and its groups' lag",
		Long: `Show a cluster's nodes, how many partitions each owns, its doors, and its groups' lag. The exit status is 1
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
			if groups, err = groupStatuses(ctx, a); err != nil {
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
	s := status{
		Cluster: metadata.Cluster, Topics: len(metadata.Topics), Groups: []groupStatus{}, WriteVersion: view.WriteVersion,
		Ownerless: view.PartitionsWithoutOwner, OwnerlessLanes: append([]format.LaneID{}, view.LanesWithoutOwner...),
		Doors: append([]format.DoorStatus{}, view.Doors...), throughDoor: view.ThroughDoor,
	}
	metadata.Topics.EachPartition(func(kadm.PartitionDetail) { s.Partitions++ })
	for _, node := range view.Nodes {
		s.Nodes = append(s.Nodes, nodeStatus{NodeStatus: node})
	}
	if !s.throughDoor {
		s.addVersions(ctx, a.Client)
	}
	return s, nil
}

func askView(ctx context.Context, client *kgo.Client) (*format.ClusterStatus, error) {
	view, err := askByTag[format.ClusterStatus](ctx, client, format.StatusTag, nil)
	if view == nil && err == nil {
		err = errors.New("this broker does not describe its cluster: it is not Driftlog, or is from before commit 5d572859")
	}
	return view, err
}

// askByTag puts a question of Driftlog's own in a DescribeCluster. The answer is nil if the broker does not know the tag.
func askByTag[Answer any](ctx context.Context, client *kgo.Client, tag uint32, question any) (answer *Answer, err error) {
	encoded, err := json.Marshal(question)
	if err != nil {
		return nil, err
	}
	req := kmsg.NewPtrDescribeClusterRequest()
	req.UnknownTags.Set(tag, encoded)
	resp, err := req.RequestWith(ctx, client)
	if err == nil {
		err = kerr.ErrorForCode(resp.ErrorCode)
	}
	if err != nil {
		return nil, err
	}
	resp.UnknownTags.Each(func(answered uint32, value []byte) {
		if answered == tag {
			err = json.Unmarshal(value, &answer)
		}
	})
	return answer, err
}

func (s status) checkOwners() error {
	const advice = `groups are left out. If that lasts, read the nodes' logs, see whether they can reach the store, and run "driftlog verify"`
	switch {
	case len(s.OwnerlessLanes) > 0:
		return fmt.Errorf("lanes %v and %d partitions have no owner, and take no appends or commits; %s", s.OwnerlessLanes, s.Ownerless, advice)
	case s.Ownerless > 0:
		return fmt.Errorf("%d partitions have no owner, and take no appends; %s", s.Ownerless, advice)
	case !slices.ContainsFunc(s.Nodes, func(n nodeStatus) bool { return n.Condition == format.Ready.String() }):
		return fmt.Errorf("no node is ready; %s", advice)
	}
	return nil
}

func (s status) warn(out *cli.Printer) {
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

func groupStatuses(ctx context.Context, admin adminCall) ([]groupStatus, error) {
	listed, err := admin.ListGroups(ctx)
	if err != nil {
		return nil, err
	}
	described := make([]*groupDescription, len(listed))
	var asking errgroup.Group
	asking.SetLimit(groupsAskedAtOnce)
	for i, g := range listed.Sorted() {
		described[i] = &groupDescription{Group: g.Group, State: g.State, Members: -1, Lag: -1}
		asking.Go(func() error {
			if d, err := describeGroup(ctx, admin.Client, g.Group); err == nil {
				d.State, described[i] = g.State, &d
			}
			return ctx.Err()
		})
	}
	err = asking.Wait()
	addSeconds(ctx, admin.kafka, described...)
	var groups []groupStatus
	for _, d := range described {
		groups = append(groups, groupStatus{d.Group, d.State, d.Members, d.Lag, d.LagSeconds})
	}
	return groups, err
}

func (s status) print(w io.Writer) {
	fmt.Fprintf(w, "Cluster %s. Nodes: %d. Topics: %d. Partitions: %d. Write version: %d.\n", s.Cluster, len(s.Nodes), s.Topics, s.Partitions, s.WriteVersion)
	cli.WriteTable(w, "\nNODE\tADDRESS\tPARTITIONS\tREADS UP TO\tCONDITION\tZONE", s.Nodes, func(n nodeStatus) []any {
		var newest any = n.Newest
		if s.throughDoor {
			newest = "-"
		} else if n.Newest == 0 {
			newest = "no answer"
		}
		return []any{n.Broker, n.Address, n.Partitions, newest, cmp.Or(n.Condition, "-"), n.Zone}
	})
	if len(s.Doors) > 0 {
		cli.WriteTable(w, "\nDOOR\tFROM\tCONNECTIONS\tLIMIT\tNODES\tZONE", s.Doors, func(d format.DoorStatus) []any {
			return []any{d.Address, d.From, d.Connections, d.MaxConnections, d.Nodes, d.Zone}
		})
	}
	if len(s.Groups) > 0 {
		cli.WriteTable(w, "\nGROUP\tSTATE\tMEMBERS\tLAG\tBEHIND BY", s.Groups, func(g groupStatus) []any {
			return []any{g.Group, g.State, ifKnown(int64(g.Members)), ifKnown(g.Lag), knownSeconds(g.LagSeconds)}
		})
	}
}
