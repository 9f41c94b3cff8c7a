// Package tail keeps the bodies of recent segments in memory, for live readers and for packing.
package tail
