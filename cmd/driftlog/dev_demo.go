package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"driftlog/internal/textio"
	"driftlog/internal/tools/demo"
	"driftlog/internal/tools/localcluster"
)

const demoReportInterval = 2 * time.Second

// runDemo lasts until the context ends.
func runDemo(ctx context.Context, in io.Reader, out io.Writer, cluster *localcluster.Cluster) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	d := demo.New(cluster)
	front := &http.Server{Handler: d.Front(), ReadHeaderTimeout: time.Minute}
	go front.Serve(listener)
	defer front.Close()
	defer d.Wait()
	defer cancel()
	if err := d.Start(ctx); err != nil {
		return fmt.Errorf("starting the demo: %w", err)
	}
	fmt.Fprintf(out, `
Payments are flowing into the topic %s, and two groups read them.

  Watch at http://%s and use its buttons, or type here:
  k and Enter   kills a node
  f and Enter   freezes one for %v, after which it wakes as a zombie
  Ctrl-C        stops everything

`, demo.Topic, listener.Addr(), demo.FreezeTime)
	go obeyKeys(in, out, d)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(demoReportInterval):
			c := d.Counts()
			fmt.Fprintf(out, "%9s acknowledged  %9s read by both groups  %6s on their way  %d lost\n",
				humanize.Comma(c.Acknowledged), humanize.Comma(c.Checked), humanize.Comma(c.Acknowledged-c.Checked), c.Lost)
		}
	}
}

func obeyKeys(in io.Reader, out io.Writer, d *demo.Demo) {
	// Without this, reading the terminal would stop a demo that runs in the background.
	signal.Ignore(syscall.SIGTTIN)
	for lines := bufio.NewScanner(textio.NewReader(in)); lines.Scan(); {
		awake := d.Awake()
		if len(awake) == 0 {
			fmt.Fprintln(out, "No node is awake.")
			continue
		}
		switch node := awake[rand.N(len(awake))]; strings.TrimSpace(lines.Text()) {
		case "k":
			fmt.Fprintf(out, "Killing %s.\n", node.Name)
			node.Kill()
		case "f":
			fmt.Fprintf(out, "Freezing %s.\n", node.Name)
			d.Freeze(node)
		default:
			fmt.Fprintln(out, "Type k or f, and Enter.")
		}
	}
}
