package format

const (
	// ImporterClientID is that of "driftlog import".
	ImporterClientID = "driftlog-import"
	// ImportedCommit is the leader epoch of the commits that it copies, by which a later run knows them from a consumer's or an operator's.
	// Any other client is shown no epoch.
	ImportedCommit = -2
)
