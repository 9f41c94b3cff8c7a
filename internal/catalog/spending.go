package catalog

import "driftlog/internal/format"

// Spending returns changes after which no topic can get a number, or any below it.
func Spending(id format.TopicID) []format.CatalogChange {
	return []format.CatalogChange{{Action: format.CreateTopic, Topic: id, Name: nameless}, {Action: format.DeleteTopic, Topic: id}}
}

// SlotsToPass is how long a catalog must be for every topic that is made again to get leader epochs above some epoch. It is 0 if the ranges have run out.
func SlotsToPass(leaderEpoch int32) int {
	if slots := int(leaderEpoch / epochsPerRange); slots < epochRanges {
		return slots
	}
	return 0
}
