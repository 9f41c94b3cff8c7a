package format

// RecordOverheadBytes is what a shard's record takes in memory beside its key and value.
const RecordOverheadBytes = 64

// RecordBytes is all that one takes. With an empty value there is none.
func RecordBytes(key string, value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	return int64(len(key) + len(value) + RecordOverheadBytes)
}

// RecordsBytes is the sum over a shard's.
func RecordsBytes(records map[string][]byte) (bytes int64) {
	for key, value := range records {
		bytes += RecordBytes(key, value)
	}
	return bytes
}

// DropRecords is for a [CheckpointDecoder] whose user has no need of groups.
func DropRecords(shard *ShardState) error {
	shard.Records = map[string][]byte{}
	return nil
}
