package node

import (
	"context"
	"errors"
	"log/slog"

	"driftlog/internal/store/driver"
)

// withStoredKeys has an error name objects as the bucket does. The result is only for printing.
func (n *Node) withStoredKeys(err error) error {
	if mark := n.mark.Load(); mark != nil && err != nil {
		if text := driver.StoredKeysIn(err.Error(), *mark); text != err.Error() {
			return errors.New(text)
		}
	}
	return err
}

// storedKeys has a node's log do the same, since no code above the driver knows the mark.
type storedKeys struct {
	slog.Handler
	node *Node
}

func (h storedKeys) Handle(ctx context.Context, r slog.Record) error {
	mark := h.node.mark.Load()
	if mark == nil {
		return h.Handler.Handle(ctx, r)
	}
	named := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	for attr := range r.Attrs {
		switch value := attr.Value.Any().(type) {
		case string:
			attr = slog.String(attr.Key, driver.StoredKeysIn(value, *mark))
		case error:
			attr = slog.Any(attr.Key, h.node.withStoredKeys(value))
		}
		named.AddAttrs(attr)
	}
	return h.Handler.Handle(ctx, named)
}

func (h storedKeys) WithAttrs(attrs []slog.Attr) slog.Handler {
	return storedKeys{h.Handler.WithAttrs(attrs), h.node}
}

func (h storedKeys) WithGroup(name string) slog.Handler {
	return storedKeys{h.Handler.WithGroup(name), h.node}
}
