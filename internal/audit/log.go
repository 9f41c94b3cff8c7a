package audit

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/user"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// outcomeWait is how long a node holds an answer back so that its client can read the outcome at once. The write goes on afterwards.
const outcomeWait = timing.Backlog

// Config is what a Log needs of its process.
type Config struct {
	Store store.Client
	// Self makes the changes that no client has asked for. Writer is empty for a command.
	Self   Actor
	Writer string
	// Nodes is how many share the log. It is nil for a command, which waits for all that it writes, since it is about to exit.
	Nodes  func() int
	Logger *slog.Logger
}

// A Log is one process's way to the audit log. A nil one records nothing.
type Log struct {
	config Config
	ctx    context.Context // ends with Close
	close  context.CancelFunc
	streak streak // belongs to the goroutine that writes

	mu      sync.Mutex
	queue   []*entry
	writing bool
	// trouble is why the last write failed, until one succeeds.
	trouble error
	// tip is the newest that the process knows of, if known.
	tip     tip
	known   bool
	refused summaries
	allowed counts
	// summarising says that a goroutine will write those two.
	summarising bool
}

func New(config Config) *Log {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	l := &Log{config: config}
	l.ctx, l.close = context.WithCancel(context.Background())
	return l
}

// ForCommand is for a command that works on the bucket. No node vouches for who runs it, so its records have what its own machine says.
func ForCommand(client store.Client) *Log {
	self := Actor{Principal: fmt.Sprintf("Local:uid %d", os.Getuid()), Via: ViaBucket}
	if account, err := user.Current(); err == nil {
		self.Principal = "Local:" + account.Username
	}
	self.Host, _ = os.Hostname() // or none
	return New(Config{Store: client, Self: self})
}

// Close gives up what is not written yet.
func (l *Log) Close() { l.close() }

// An Attempt is a change that has been announced. A nil one was not, and its End does nothing.
type Attempt struct {
	log     *Log
	records []Record
	// names has, for each record, those of the caller's records that it stands for.
	names    [][]string
	entry    *entry
	withdraw context.CancelFunc
}

// Begin returns once the records are in the store as attempted. After an error the change must not be made.
func (l *Log) Begin(ctx context.Context, records ...Record) (*Attempt, error) {
	if l == nil || len(records) == 0 {
		return nil, nil
	}
	a := l.Announce(ctx, records...)
	select {
	case <-a.Stored():
		return a, nil
	case <-ctx.Done():
		return nil, a.Abandon(ctx.Err())
	}
}

// Announce is Begin for a caller that does its own waiting. It must call End or Abandon.
func (l *Log) Announce(ctx context.Context, records ...Record) *Attempt {
	a, now := &Attempt{log: l}, time.Now()
	a.records, a.names = condense(records)
	for i := range a.records {
		r, nonce := &a.records[i], format.NewNonce()
		r.Time, r.ID, r.Outcome, r.Writer = now, fmt.Sprintf("%x", nonce[:8]), Attempted, l.config.Writer
		r.Actor = cmp.Or(r.Actor, ActorOf(ctx), l.config.Self)
	}
	a.entry = newEntry(a.records)
	a.entry.wanted, a.withdraw = context.WithCancel(ctx)
	l.enqueue(a.entry)
	return a
}

// Stored is closed once the change may be made.
func (a *Attempt) Stored() <-chan struct{} { return a.entry.stored }

// Abandon is for a change that will not be tried after all. It returns the cause, and what keeps the log from being written.
func (a *Attempt) Abandon(cause error) error {
	a.conclude([]Result{{Outcome: Failed, Reason: "given up before it was tried"}})
	a.log.mu.Lock()
	defer a.log.mu.Unlock()
	if a.log.trouble != nil {
		return fmt.Errorf("nothing was changed, since the audit log cannot be written (%v): %w", a.log.trouble, cause)
	}
	return fmt.Errorf("nothing was changed, since the store did not take the audit record in time: %w", cause)
}

// A Result is how one record's change ended. Its Details are added to the record's.
type Result struct {
	Outcome Outcome
	Reason  string
	Details Details
}

// End takes one result for each record, or one for all.
func (a *Attempt) End(ctx context.Context, results ...Result) {
	if a == nil {
		return
	}
	outcome, wait := a.conclude(results), store.LongPatience
	if a.log.config.Nodes != nil {
		wait = outcomeWait
		if deadline, bounded := ctx.Deadline(); bounded {
			wait = min(wait, time.Until(deadline)/2)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	a.log.await(ctx, outcome)
}

func (a *Attempt) conclude(results []Result) *entry {
	a.withdraw()
	now := time.Now()
	for i := range a.records {
		r, own := &a.records[i], results
		if len(results) > 1 {
			own, results = results[:len(a.names[i])], results[len(a.names[i]):]
		}
		result := jointResult(a.names[i], own)
		r.Time, r.Outcome, r.Reason, r.Details = now, result.Outcome, result.Reason, r.Details.with(result.Details)
	}
	outcome := newEntry(a.records)
	outcome.concludes = a.entry
	a.log.enqueue(outcome)
	return outcome
}

func (l *Log) await(ctx context.Context, e *entry) {
	select {
	case <-e.stored:
	case <-ctx.Done():
	case <-l.ctx.Done():
	}
}

// Flush writes the summaries now, and waits for all that is on its way. It is for a node that is stopping.
func (l *Log) Flush(ctx context.Context) { l.await(ctx, l.summarise(true)) }
