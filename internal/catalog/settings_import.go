package catalog

// Two settings belong to "driftlog import". A topic reports them only if it has them, and changing either takes the right to alter the cluster.
const (
	// ImportSource names the cluster and the topic that a topic was copied from. It stays after the cutover.
	ImportSource = "import.source"
	// ImportLock is "true" until the cutover: see [Settings.Importing].
	ImportLock = "import.lock"
)

// ChangesImport reports whether two sets of a topic's overrides differ in those settings.
func ChangesImport(old, changed map[string]string) bool {
	return old[ImportSource] != changed[ImportSource] || old[ImportLock] != changed[ImportLock]
}
