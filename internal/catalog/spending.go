package catalog

import "driftlog/internal/format"

// Spending returns changes after which no topic can get a number, or any below it.
func Spending(id format.TopicID) []format.CatalogChange {
	return []format.CatalogChange{{Action: format.CreateTopic, Topic: id, Name: nameless}, {Action: format.DeleteTopic, Topic: id}}
}
