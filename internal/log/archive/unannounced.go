package archive

import (
	"cmp"
	"context"
	"strings"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// BuryUnannounced deletes the packs that earlier owners put from one on, up to so many under each prefix. It lists no older ones.
func (k Keeper) BuryUnannounced(ctx context.Context, committed *History, from format.PackID, limit int) (buried int, err error) {
	var listings []store.Pending
	from.Lane = k.Lane
	for _, first := range from.Spread() {
		key := first.Key()
		listings = append(listings, k.Client.Start(ctx, store.Request{Op: store.List, Class: store.Collect, Key: key[:strings.LastIndex(key, "/")+1], After: key[:len(key)-1], Limit: limit}))
	}
	var packs []format.PackID
	for _, listing := range listings {
		listed, failure := listing.Wait().Listing()
		err = cmp.Or(err, failure)
		for _, object := range listed {
			if id, ok := format.ParsePackKey(object.Key); ok && id.Compare(from) >= 0 && id.Epoch < k.Epoch {
				packs = append(packs, id)
			}
		}
	}
	buried, failure := k.Bury(ctx, committed, packs)
	return buried, cmp.Or(failure, err)
}
