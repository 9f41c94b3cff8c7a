package remote

import (
	"fmt"
	"strings"

	"driftlog/internal/store"
)

// A Page is one attempt of [store.Bucket.List], at a store whose listings start at a key and not after it.
type Page struct {
	// Prefix and From are whole names in the bucket. From and Token may be empty.
	Prefix, From, Token string
	// Size is how many objects to ask for.
	Size int

	root  string
	limit int
}

// NewPage takes the prefix of the whole log, and the arguments of List.
func NewPage(root, prefix, after string, limit int) Page {
	p := Page{Prefix: root + prefix, Size: min(limit, store.MaxListKeys), root: root, limit: limit}
	if after, p.Token, _ = store.ParseCursor(after); after != "" && after >= prefix {
		p.From, p.Size = root+after, p.Size+1
	}
	if p.Token != "" {
		p.Size = store.MaxListKeys // the last page had nothing of use, as when an old server ignores From
	}
	return p
}

// Result takes the objects of the answer by their whole names, and its token if it is not the last. It returns what List does.
func (p Page) Result(listed []store.Object, next string) (objects []store.Object, err error) {
	for i, o := range listed {
		if !strings.HasPrefix(o.Key, p.Prefix) || i > 0 && o.Key <= listed[i-1].Key {
			return nil, store.Misconfigured("it did not list %q in key order: use a store with sorted listings", p.Prefix)
		}
		if o.Modified.IsZero() { // which would make it seem old enough to collect
			return nil, fmt.Errorf("the listing gives %.200q no date", o.Key)
		}
		if o.Key > p.From && len(objects) < p.limit {
			o.Key = strings.TrimPrefix(o.Key, p.root)
			objects = append(objects, o)
		}
	}
	switch {
	case len(objects) == p.limit || next == "":
		return objects, nil
	case len(objects) > 0 && objects[len(objects)-1].Key != "": // a token is only good with the same From
		return objects, &store.ShortPage{Cursor: store.Cursor(objects[len(objects)-1].Key, "")}
	case next == p.Token:
		return nil, fmt.Errorf("the listing of %s gets no further", p.Prefix)
	}
	return objects, &store.ShortPage{Cursor: store.Cursor(strings.TrimPrefix(p.From, p.root), next)}
}
