// Package metadata keeps a node's copy of the catalog recent, and changes the catalog for its clients.
//
// A [Tracker] follows the catalog, catches up after a pause, and says when the users and ACLs are too old to go by, or the node may no longer
// serve the cluster. An [Admin] makes a change, and returns once the lanes and the other nodes apply it.
package metadata
