package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"driftlog/test/chaos/history"
)

// HistoryFile is the name of a run's history in its folder.
const HistoryFile = "history.jsonl.zst"

// maxComplaintBytes is how much of what verify prints goes into a history.
const maxComplaintBytes = 2000

func beginSession(load Load, memoryBytes int64, doors int, lacks ...history.Means) (*session, error) {
	for _, name := range load.Foreign {
		if _, err := findForeign(name); err != nil {
			return nil, err
		}
	}
	for _, feature := range load.Features {
		if !slices.Contains(history.AllFeatures, feature) {
			return nil, fmt.Errorf("there is no feature %q; choose from %q", feature, history.AllFeatures)
		}
	}
	has := func(feature history.Feature) bool { return slices.Contains(load.Features, feature) }
	if has(history.Deletion) && !(has(history.Transactions) && has(history.Compaction)) {
		return nil, fmt.Errorf("the feature %s needs %s and %s too", history.Deletion, history.Transactions, history.Compaction)
	}
	if err := os.MkdirAll(load.Dir, 0o755); err != nil {
		return nil, err
	}
	began := history.Entry{Text: fmt.Sprintf("chaos-%d", load.Seed), Value: memoryBytes, Doors: doors, Lacks: lacks, Features: load.Features}
	recorder, err := history.Create(filepath.Join(load.Dir, HistoryFile), began)
	return &session{Recorder: recorder, seed: load.Seed, uncapped: load.Uncapped}, err
}

// withRig starts a history and a cluster in load.Dir, and ends both after use.
func withRig(ctx context.Context, load Load, cluster Cluster, use func(*rig) error) error {
	if cluster.Nodes < leastNodes {
		return fmt.Errorf("some faults need %d nodes; give --nodes as many or more", leastNodes)
	}
	s, err := beginSession(load, cluster.MemoryBytes, cluster.Doors, cluster.lacks()...)
	if err != nil {
		return err
	}
	r, err := startRig(ctx, s, load.Dir, cluster)
	if err == nil {
		err = errors.Join(use(r), r.close())
	}
	return errors.Join(err, s.Close())
}

// Run starts a cluster, breaks it under load, audits it on fresh
// nodes and verifies its bucket. If ctx ends, only the breaking is cut short. The error is about
// the run itself; what the cluster did is in the history.
func Run(ctx context.Context, load Load, cluster Cluster, plan Plan, progress io.Writer) error {
	if err := plan.check(); err != nil {
		return err
	} else if cluster.Doors == 1 {
		return errors.New("doors fail too, so give --doors 2 or more")
	}
	return withRig(ctx, load, cluster, func(r *rig) error {
		err := r.run(ctx, load, func() {
			r.breakThings(ctx, plan, load.Duration, progress)
			fmt.Fprintln(progress, "no more faults; waiting for the clients to finish")
		})
		if err != nil {
			return err
		}
		fmt.Fprintln(progress, "killing every node, and auditing on fresh ones")
		r.inflict(lossOfAll, history.Down, nil, func() { together(r.running(), r.kill) })(func() { r.add(cluster.Nodes) })
		if len(r.healthy()) > 0 {
			r.audit(r.life)
		}
		together(r.running(), r.kill)
		fmt.Fprintln(progress, "verifying the bucket")
		r.verify()
		return nil
	})
}

func (r *rig) verify() {
	cmd := exec.CommandContext(r.life, r.Store.Binary, "verify", "--store", r.StoreURL, "--s3-endpoint", r.StoreEndpoint)
	cmd.Env = r.Environment("verify")
	e := history.Entry{Kind: history.Verified}
	if output, err := cmd.CombinedOutput(); err != nil {
		e.Text = fmt.Sprintf("%v: %s", err, strings.TrimSpace(string(output[max(0, len(output)-maxComplaintBytes):])))
	}
	r.Record(e)
}

// Outside is a cluster that something else runs, and breaks.
type Outside struct {
	Brokers []string
	// HTTP has the nodes' --http addresses, in the order of Brokers, or nothing.
	HTTP        []string
	MemoryBytes int64
}

func (o Outside) targets() (targets []target) {
	for i, broker := range o.Brokers {
		targets = append(targets, target{name: broker, advertised: broker, direct: broker, healthy: true})
		if i < len(o.HTTP) {
			targets[i].http = o.HTTP[i]
		}
	}
	return targets
}

// lacks is what a run on this cluster must do without.
func (o Outside) lacks() []history.Means {
	lacks := []history.Means{history.OwnFaults, history.Audit, history.Crews, history.SmallLanes}
	if len(o.HTTP) == 0 {
		return append(lacks, history.Metrics)
	} else if o.MemoryBytes == 0 {
		return append(lacks, history.MemoryLimit)
	}
	return lacks
}

// Record runs the load alone. The faults must be over by the end of its duration.
func Record(ctx context.Context, load Load, cluster Outside) error {
	s, err := beginSession(load, cluster.MemoryBytes, 0, cluster.lacks()...)
	if err != nil {
		return err
	}
	s.targets = cluster.targets
	s.Record(history.Entry{Kind: history.Fault, Effect: history.Unknown, Text: "set of faults from outside"})
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for _, t := range s.targets() {
		if t.http != "" {
			go s.watchNode(watching, t)
		}
	}
	return errors.Join(s.run(ctx, load, func() { sleep(ctx, load.Duration) }), s.Close())
}

// Audit adds an audit to a history that Record made. It proves most on nodes started since.
func Audit(ctx context.Context, path string, cluster Outside) error {
	recorder, err := history.Continue(path)
	if err != nil {
		return err
	}
	s := &session{Recorder: recorder, targets: cluster.targets}
	s.audit(ctx)
	return s.Close()
}
