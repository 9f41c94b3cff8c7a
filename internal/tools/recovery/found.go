package recovery

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"driftlog/internal/audit"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// ErrOvertaken is for the run that has lost to another.
var ErrOvertaken = errors.New("another recovery has ended meanwhile, and this one has changed nothing that counts")

func overtakenBy(winner format.Recovery) error {
	return fmt.Errorf("%w; that one's report is %s", ErrOvertaken, reportKey(winner.Epoch))
}

func reportKey(epoch format.Epoch) string { return format.SetAsidePrefix(epoch) + "report.json" }

// foundOnRecord has the recovery in the new cluster's audit log before it counts.
func (w *writer) foundOnRecord(ctx context.Context) error {
	log := audit.ForCommand(w.target)
	defer log.Close()
	patience, cancel := context.WithTimeout(ctx, store.LongPatience)
	defer cancel()
	attempt, err := log.Begin(patience, audit.Record{Action: "cluster.recover", Resource: "cluster", Details: audit.Details{
		"report": reportKey(w.recovery.Epoch), "catalog_as_of": w.Report.CatalogAsOf.Format(time.RFC3339),
		"secured": w.Report.Secured, "transactions_unproven": w.Report.Unproven,
	}})
	if err != nil {
		return err
	}
	result := audit.Result{Outcome: audit.Done}
	if err = w.found(ctx); err != nil {
		result.Outcome = audit.Unknown
	}
	attempt.End(ctx, result)
	return err
}

// found makes the new cluster the bucket's. All runs on one cluster claim one key, so the store picks the winner.
func (w *writer) found(ctx context.Context) error {
	cluster := format.Cluster{ID: w.recovery.Mark.NewID()}
	rand.Read(cluster.PeerSecret[:])
	w.Report.Recovered, w.Report.ClusterID = true, base64.RawURLEncoding.EncodeToString(cluster.ID[:])
	w.Report.SetAsideIn = format.SetAsidePrefix(w.recovery.Epoch)
	report, err := w.Report.encode()
	if err := errors.Join(err, put(ctx, w.target, format.ClusterKey, cluster.Encode()), put(ctx, w.raw, reportKey(w.recovery.Epoch), report)); err != nil {
		return err
	}
	key, err := w.successorKey(ctx)
	if err != nil {
		return err
	}
	if result := claim(ctx, w.raw, key, w.recovery.Encode()); !result.Won {
		winner, err := store.Decode(result, format.DecodeRecovery)
		if err != nil {
			return format.InObject(key, err)
		}
		return overtakenBy(winner)
	}
	// The claim may yet be replaced by a late copy of the original bucket's own.
	if err := put(ctx, w.raw, w.recovery.Key(), w.recovery.Encode()); err != nil {
		return err
	}
	// This fence names no cluster, so the loss of the recovery's records cannot bring the old one back.
	closed := format.Cluster{ID: format.MarkIn(format.EncodeMark(format.NewNonce())).NewID()}
	rand.Read(closed.PeerSecret[:])
	return w.putFence(ctx, format.ClusterKey, closed)
}

// successorKey passes over those of deleted drills, since versitygw takes no put-if-absent to a deleted key. No run writes them, so all agree.
func (w *writer) successorKey(ctx context.Context) (string, error) {
	for after := w.last; ; after.Epoch++ {
		if h, err := w.history(ctx, after.SuccessorKey()); err != nil || h.Deleted.IsZero() {
			return after.SuccessorKey(), err
		}
	}
}
