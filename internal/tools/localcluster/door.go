package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrNoDoor is returned if a door could not start, as when one of its many ports is taken.
var ErrNoDoor = errors.New("the door did not open")

// A Door is a "driftlog door" process.
type Door struct {
	Process
	KafkaAddr, HTTPAddr string
}

// NewDoor adds a door at a port, or at a free one if that is 0, and does not start it. Its seeds are the nodes so far.
func (c *Cluster) NewDoor(port int) (*Door, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := &Door{}
	c.describe(&d.Process, fmt.Sprintf("door-%d", len(c.doors)+1), Options{})
	var kafkaErr, httpErr error
	d.KafkaAddr, kafkaErr = c.ports.doorAddress(port)
	d.HTTPAddr, httpErr = c.ports.address(0)
	if err := errors.Join(kafkaErr, httpErr); err != nil {
		return nil, err
	}
	var seeds []string
	for _, n := range c.nodes {
		seeds = append(seeds, n.DoorAddr)
	}
	d.args = []string{"door", "--listen", d.KafkaAddr, "--nodes", strings.Join(seeds, ","), "--http", d.HTTPAddr}
	d.env, d.readyURL = environmentWithout("DRIFTLOG_"), "http://"+d.HTTPAddr+"/readyz"
	c.doors = append(c.doors, d)
	return d, nil
}

func (c *Cluster) startDoor(ctx context.Context) error {
	d, err := c.NewDoor(c.config.KafkaPort)
	if err != nil {
		return err
	}
	if err := d.Restart(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNoDoor, err)
	}
	return nil
}

// Doors returns every door that was ever added, in order.
func (c *Cluster) Doors() []*Door {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.doors)
}

// Seeds is where an ordinary client starts: the first door, or else the running nodes.
func (c *Cluster) Seeds() []string {
	if doors := c.Doors(); len(doors) > 0 {
		return []string{doors[0].KafkaAddr}
	}
	return c.Brokers()
}
