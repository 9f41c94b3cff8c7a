package clients

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// maxReportBytes leaves room for the largest event that a broker accepts by default.
const maxReportBytes = 2 << 20

// Config is what every driver needs.
type Config struct {
	Brokers  []string
	Topic    string
	Settings Settings
	// OnReport is called for each report, in order, from one goroutine. While it runs, the driver is held back.
	OnReport func(Report)
	// Log takes the client's own log, which shows what it repaired without telling the application.
	Log io.Writer
}

// A Driver is a running client. It is killed when the context that started it ends.
type Driver struct {
	cmd   *exec.Cmd
	input io.WriteCloser
	done  chan struct{}
	err   error // set before done is closed
}

// A Producer is a Driver that appends what it is sent. It is idempotent if its client can be.
type Producer struct{ *Driver }

// StartProducer starts a producer with the client's default settings, and those in config.
func (c Client) StartProducer(ctx context.Context, config Config) (Producer, error) {
	driver, err := c.start(ctx, "produce", config)
	return Producer{driver}, err
}

// StartConsumer starts a member of a group, which reads from the group's commits or else from the start.
func (c Client) StartConsumer(ctx context.Context, group string, config Config) (*Driver, error) {
	settings := Settings{"group.id": group}
	maps.Copy(settings, config.Settings)
	config.Settings = settings
	return c.start(ctx, "consume", config)
}

func (c Client) start(ctx context.Context, mode string, config Config) (*Driver, error) {
	dir, err := install(c.folder)
	if err != nil {
		return nil, err
	}
	command := append(c.command(dir), mode, strings.Join(config.Brokers, ","), config.Topic)
	for name, value := range config.Settings {
		command = append(command, name+"="+value)
	}
	d := &Driver{cmd: exec.CommandContext(ctx, command[0], command[1:]...), done: make(chan struct{})}
	if url := config.Settings[tokenURL]; url != "" && c.isJava() {
		d.cmd.Args = slices.Insert(d.cmd.Args, 1, "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls="+url)
	}
	if err := d.launch(config.Log, func(output io.Reader) error { return readReports(output, config.OnReport) }); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *Driver) launch(log io.Writer, read func(output io.Reader) error) (err error) {
	d.cmd.Stderr = log
	if d.input, err = d.cmd.StdinPipe(); err != nil {
		return err
	}
	output, err := d.cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := d.cmd.Start(); err != nil {
		return err
	}
	go d.run(output, read)
	return nil
}

func (d *Driver) run(output io.Reader, read func(output io.Reader) error) {
	defer close(d.done)
	err := read(output)
	if err != nil {
		_ = d.cmd.Process.Kill() // it may have exited already
	}
	d.err = errors.Join(err, d.cmd.Wait())
}

func readReports(output io.Reader, onReport func(Report)) error {
	due := positions{}
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, maxReportBytes)
	for lines.Scan() {
		var r Report
		if err := json.Unmarshal(lines.Bytes(), &r); err != nil {
			return fmt.Errorf("the driver printed %q: %w", lines.Text(), err)
		}
		if reset, found := due.follow(r); found {
			onReport(reset)
		}
		onReport(r)
	}
	return lines.Err()
}

// Stop asks the driver to finish and waits until it has, with every report delivered. A producer
// first gets the outcome of all that it was sent; a consumer commits and leaves its group.
func (d *Driver) Stop() error {
	d.input.Close()
	<-d.done
	return d.err
}

// Kill ends the driver as a crash would.
func (d *Driver) Kill() {
	_ = d.cmd.Process.Kill() // it may have exited already
	<-d.done
}

// Exited is closed once the driver has ended and every report is delivered.
func (d *Driver) Exited() <-chan struct{} { return d.done }

// Send hands one event to the client, which picks its partition by the key. Key and value are
// printable ASCII without spaces, and not empty.
func (p Producer) Send(key, value string) error {
	_, err := io.WriteString(p.input, key+" "+value+"\n")
	return err
}

// A Load is a series of numbered events.
type Load struct {
	Name       string  // keys are Name-0, Name-1, ...
	Count      int     // 0 for no end
	PerSecond  float64 // 0 for as fast as the client takes them
	ValueBytes int     // a value is its key, repeated until it is at least this long
	// OnSend, unless it is nil, is called just before each event is handed to the driver.
	OnSend func(key string)
}

// Key is that of the n-th event, from 0.
func (l Load) Key(n int) string { return fmt.Sprintf("%s-%d", l.Name, n) }

// Value is that of the event with a key.
func (l Load) Value(key string) string { return strings.Repeat(key, l.ValueBytes/len(key)+1) }

// Run sends a load until it is complete or ctx ends, and returns how many events it sent.
func (p Producer) Run(ctx context.Context, load Load) (sent int, err error) {
	pace := rate.NewLimiter(rate.Inf, 0)
	if load.PerSecond > 0 {
		// A sleep is often longer than asked for, and the burst makes up for it.
		const longestSleep = 10 * time.Millisecond
		pace = rate.NewLimiter(rate.Limit(load.PerSecond), 1+int(load.PerSecond*longestSleep.Seconds()))
	}
	for ; (load.Count == 0 || sent < load.Count) && pace.Wait(ctx) == nil; sent++ {
		key := load.Key(sent)
		if load.OnSend != nil {
			load.OnSend(key)
		}
		if err := p.Send(key, load.Value(key)); err != nil {
			return sent, err
		}
	}
	return sent, nil
}
