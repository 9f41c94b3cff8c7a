package compat

import "testing"

func TestClientsWithNoNameAreKnownByTheirTraits(t *testing.T) {
	const none = -1
	for name, c := range map[string]struct {
		greeting, produce int16
		first, latest     int32
		blanks
		want Set
	}{
		"Java 2.0":                       {2, 6, 7, 9, blanks{-1, -1, -1}, NoFence | NumberedByRequest | Hush},
		"old Sarama":                     {none, 3, 0, 0, blanks{0, -1, 0}, NoFence | NumberedByTime},
		"old Sarama, connected again":    {none, 3, 57, 57, blanks{0, -1, 0}, NoFence | NumberedByTime},
		"kafka-go":                       {0, 8, 1, 2, blanks{-1, -1, -1}, NoFence},
		"KafkaJS":                        {none, 7, 0, 0, blanks{}, NoFence},
		"KafkaJS at its seed":            {2, 7, 0, 2, blanks{}, NoFence},
		"KafkaJS, connected again":       {none, 7, 115, 115, blanks{}, NoFence},
		"one that does not greet":        {none, 8, 1, 1, blanks{-1, -1, -1}, 0},
		"one that does not count":        {0, 8, 1, 1, blanks{-1, -1, -1}, 0},
		"one that leaves its fields out": {none, 8, 0, 0, blanks{}, 0},
	} {
		var traits Traits
		if traits.Asked(c.first); c.greeting != none {
			traits.Greeted(c.greeting, "")
		}
		traits.Produced(c.produce, c.latest, c.leaderEpoch, c.producerEpoch, c.sequence)
		if got := traits.Match(); got != c.want {
			t.Errorf("%s gets %v", name, got.Names())
		}
	}
}
