package format

// Spread returns the pack and its successors, up to one under each prefix.
func (id PackID) Spread() (ids [PackPrefixes]PackID) {
	for i := range ids {
		ids[i] = PackID{id.Lane, id.Epoch, id.Number + int64(i)}
	}
	return ids
}
