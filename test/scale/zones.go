package main

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/bench"
)

// zones are for the scenarios with hosts. Each zone has a share of the nodes, and a door on a host of its own. The first door is outside the region.
type zones struct {
	count                    int
	producersInside, loseOne bool
}

// A zone is lost for zoneLostFor, from zoneLostAfter on.
const zoneLostAfter, zoneLostFor = 10 * time.Second, 30 * time.Second

func zoneName(zone int) string   { return fmt.Sprint("zone-", zone) }
func doorSubnet(zone int) string { return fmt.Sprint("10.1.", zone) }

func (r *rig) startZones(ctx context.Context, onHost string) error {
	for zone := range r.zones.count {
		door, err := r.NewDoor(0)
		if err != nil {
			return err
		}
		door.KafkaAddr = doorSubnet(zone) + ".2:9092"
		door.Binary, door.Flags = onHost, []string{"--listen", door.KafkaAddr, "--zone", zoneName(zone)}
		if err := addHost(ctx, doorSubnet(zone), &door.Process, &door.HTTPAddr); err != nil {
			return err
		}
		if err := door.Restart(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) zoneDoors() (addresses []string) {
	for _, door := range r.Doors()[1:] {
		addresses = append(addresses, door.KafkaAddr)
	}
	return addresses
}

// crossings are the kinds of traffic between zones, by the port that tells them.
var crossings = [...]struct{ port, name string }{
	{"dport 9093", "to peers"}, {"sport 9093", "their answers"}, {"dport 9095", "from doors"}, {"sport 9095", "to doors"},
}

// A crossing has the bytes of each kind, with their packets' headers.
type crossing [len(crossings)]float64

// countCrossing has the kernel count, from now on, what it routes from one zone's hosts to another's.
func (r *rig) countCrossing(ctx context.Context) error {
	if r.zones.count == 0 {
		return nil
	}
	var near, counters strings.Builder
	for zone := range r.zones.count {
		hosts := doorSubnet(zone) + ".2"
		for i := zone; i < len(r.Nodes()); i += r.zones.count {
			hosts += ", " + nodeSubnet(i) + ".2"
		}
		fmt.Fprintf(&near, "ip saddr { %[1]s } ip daddr { %[1]s } return; ", hosts)
	}
	for _, kind := range crossings {
		fmt.Fprintf(&counters, "tcp %s counter; ", kind.port)
	}
	return shell(ctx, "nft 'table ip crossing {\n chain routed { type filter hook forward priority 0; %s%s }\n }'", &near, &counters)
}

func (r *rig) crossed(ctx context.Context) (c crossing, _ error) {
	if r.zones.count == 0 {
		return c, nil
	}
	listing, err := exec.CommandContext(ctx, "sh", "-c", "PATH=$PATH:/usr/sbin:/sbin nft list table ip crossing").Output()
	counts := regexp.MustCompile(`counter packets \d+ bytes (\d+)`).FindAllSubmatch(listing, -1)
	if len(counts) != len(c) {
		return c, fmt.Errorf("the counts of bytes between zones are not in %q: %v", listing, err)
	}
	for i, count := range counts {
		c[i], _ = strconv.ParseFloat(string(count[1]), 64) // it is all digits
	}
	return c, nil
}

// judgeCrossing sets no target, since pings and the headers of packets do not shrink with the load.
func (r *rig) judgeCrossing(c crossing, w bench.Workload) {
	if r.zones.count == 0 {
		return
	}
	appended, all, parts := w.Rate*w.Duration.Seconds()*float64(w.EventBytes), 0.0, []string{}
	for i, kind := range crossings {
		all, parts = all+c[i], append(parts, fmt.Sprintf("%.3f %s", c[i]/appended, kind.name))
	}
	r.printf("%.3f bytes crossed zones for a byte appended: %s", all/appended, strings.Join(parts, ", "))
}

func (s *smallRun) loseZone(ctx, window context.Context, faults *errgroup.Group) {
	if !sleep(window, zoneLostAfter) {
		return
	}
	for i, node := range s.Nodes() {
		if i%s.zones.count == int(s.seed)%s.zones.count {
			s.troubled.Store(node, true)
			s.causes.failed(time.Now(), node.KafkaAddr, "lost with its zone")
			faults.Go(func() error {
				defer s.troubled.Delete(node)
				return cutOffHost(ctx, node, zoneLostFor)
			})
		}
	}
}
