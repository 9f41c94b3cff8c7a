package catalog

import (
	"maps"
	"slices"
	"testing"

	"driftlog/test/docs/generated"
)

func TestTheTopicSettingsPageIsCurrent(t *testing.T) {
	inert := maps.Clone(topicSyntax)
	delete(inert, ImportLock)
	delete(inert, ImportSource)
	for _, setting := range KnownSettings {
		delete(inert, setting.Name)
	}
	generated.Check(t, "docs/topic-settings.md", tableOf(KnownSettings)+
		"\n[An import](import.md) sets these: "+generated.Code(ImportLock, ImportSource)+".\n"+
		"\nThese are remembered and have no effect: "+generated.Code(slices.Sorted(maps.Keys(inert))...)+".\n"+
		"\n## Cluster settings\n\n"+tableOf(knownClusterSettings))
}

func tableOf[Of any](settings []Setting[Of]) string {
	table := generated.Header("setting", "default", "meaning")
	for _, setting := range settings {
		table += generated.Row(generated.Code(setting.Name), setting.Default, setting.Doc)
	}
	return table
}
