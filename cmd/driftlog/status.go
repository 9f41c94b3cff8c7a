package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
	"driftlog/internal/tools/cli"
)

const (
	groupsAskedAtOnce = 16
	versionsPatience  = 2 * time.Second
)

type status struct {
	Cluster      string         `json:"cluster"`
	WriteVersion format.Version `json:"write_version"`
	Topics       int            `json:"topics"`
	Partitions   int            `json:"partitions"`
	Ownerless    int            `json:"partitions_without_owner"`
	Nodes        []nodeStatus   `json:"nodes"`
	Groups       []groupStatus  `json:"groups"`
}

type nodeStatus struct {
	Broker     int32  `json:"broker"`
	Address    string `json:"address"`
	Zone       string `json:"zone,omitempty"`
	Partitions int    `json:"partitions"`
	// Newest is the last version that its build reads, or 0 if it did not answer.
	Newest format.Version `json:"newest_version"`
}

// A groupStatus has a Lag of -1 if that is not known.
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
if a partition has no owner. Crews, rates and latencies are in the console, at any node's --http.`,
		Example: "  driftlog status\n  driftlog status --brokers node-7:9092 --json",
		Args:    cobra.NoArgs,
	}
	cmd.RunE = addClientFlags(cmd).admin(func(ctx context.Context, a adminCall, _ []string) error {
		metadata, err := a.Metadata(ctx)
		if err != nil {
			return err
		}
		s := statusOf(metadata)
		s.addVersions(ctx, a.Client)
		if s.Ownerless == 0 { // or lag would wait for the owners
			if s.Groups, err = groupStatuses(ctx, a.Client); err != nil {
				return err
			}
		}
		if err = a.Print(s, s.print); s.Ownerless > 0 {
			return fmt.Errorf("%d partitions have no owner; if that lasts, see whether the nodes can reach the store", s.Ownerless)
		}
		return err
	})
	return cmd
}

func statusOf(metadata kadm.Metadata) status {
	s := status{Cluster: metadata.Cluster, Topics: len(metadata.Topics), Groups: []groupStatus{}}
	owned := map[int32]int{}
	metadata.Topics.EachPartition(func(p kadm.PartitionDetail) {
		s.Partitions++
		owned[ownerOf(p)]++
	})
	s.Ownerless = owned[-1]
	for _, b := range metadata.Brokers {
		node := nodeStatus{Broker: b.NodeID, Address: net.JoinHostPort(b.Host, fmt.Sprint(b.Port)), Partitions: owned[b.NodeID]}
		if b.Rack != nil {
			node.Zone = *b.Rack
		}
		s.Nodes = append(s.Nodes, node)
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

// addVersions does not wait long for a node that has failed. One of release 0.1 names no version.
func (s *status) addVersions(ctx context.Context, admin *kadm.Client) {
	ctx, cancel := context.WithTimeout(ctx, versionsPatience)
	defer cancel()
	answers, _ := admin.ApiVersions(ctx)
	for i, node := range s.Nodes {
		answer, asked := answers[node.Broker]
		if !asked || answer.Err != nil {
			continue
		}
		s.Nodes[i].Newest, s.WriteVersion = format.Oldest, max(s.WriteVersion, format.Oldest)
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
			groups[i] = groupStatus{Group: g.Group, State: g.State, Lag: -1}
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
	cli.WriteTable(w, "\nNODE\tADDRESS\tPARTITIONS\tREADS UP TO\tZONE", s.Nodes, func(n nodeStatus) []any {
		return []any{n.Broker, n.Address, n.Partitions, n.Newest, n.Zone}
	})
	if len(s.Groups) > 0 {
		cli.WriteTable(w, "\nGROUP\tSTATE\tMEMBERS\tLAG", s.Groups, func(g groupStatus) []any { return []any{g.Group, g.State, g.Members, g.Lag} })
	}
}
