// Package storecheck finds out whether a running node can still trust its store.
//
// A [Watch] notices a bucket that has been emptied or swapped, and a put-if-absent that is not atomic. [Refusals] notices a store that
// refuses this node what it serves to others. A [Clock] asks peers whether the store's time is right.
package storecheck
