package driver

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"driftlog/internal/format"
)

// KeyNames gives people the keys of objects as the bucket has them, with the cluster's mark. Until it knows the mark it changes nothing.
type KeyNames struct{ mark atomic.Pointer[format.Mark] }

func (k *KeyNames) UseMark(mark format.Mark) { k.mark.Store(&mark) }

// InText rewrites the keys in a text.
func (k *KeyNames) InText(text string) string {
	if mark := k.mark.Load(); mark != nil {
		return StoredKeysIn(text, *mark)
	}
	return text
}

// InLog rewrites the keys in a log's attributes.
func (k *KeyNames) InLog(handler slog.Handler) slog.Handler { return storedKeys{handler, k} }

// InError has an error name objects as the bucket does. The result is only for printing.
func (k *KeyNames) InError(err error) error {
	if mark := k.mark.Load(); mark != nil && err != nil {
		if text := StoredKeysIn(err.Error(), *mark); text != err.Error() {
			return errors.New(text)
		}
	}
	return err
}

// storedKeys has a node's log do the same, since no code above the driver knows the mark.
type storedKeys struct {
	slog.Handler
	names *KeyNames
}

func (h storedKeys) Handle(ctx context.Context, r slog.Record) error {
	mark := h.names.mark.Load()
	if mark == nil {
		return h.Handler.Handle(ctx, r)
	}
	named := slog.NewRecord(r.Time, r.Level, r.Message, r.PC)
	for attr := range r.Attrs {
		switch value := attr.Value.Any().(type) {
		case string:
			attr = slog.String(attr.Key, StoredKeysIn(value, *mark))
		case error:
			attr = slog.Any(attr.Key, h.names.InError(value))
		}
		named.AddAttrs(attr)
	}
	return h.Handler.Handle(ctx, named)
}

func (h storedKeys) WithAttrs(attrs []slog.Attr) slog.Handler {
	return storedKeys{h.Handler.WithAttrs(attrs), h.names}
}

func (h storedKeys) WithGroup(name string) slog.Handler {
	return storedKeys{h.Handler.WithGroup(name), h.names}
}

// Key is how the bucket names an object.
func (k *KeyNames) Key(key string) string {
	if mark := k.mark.Load(); mark != nil {
		return mark.Stored(key)
	}
	return key
}
