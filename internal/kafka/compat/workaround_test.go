package compat

import (
	"os"
	"testing"
)

// A crowd's connections all ask at once.
func TestRecognisingAClientTakesLittleMemory(t *testing.T) {
	if allocations := testing.AllocsPerRun(10, func() { Match("kgo", "v1.22.4") }); allocations > 8 {
		t.Errorf("it makes %v allocations", allocations)
	}
}

func TestClientsAreKnownByTheirNamesAndVersions(t *testing.T) {
	const (
		anyJava       = NoRacks | Nudge | NudgeProducer | OwnersForWriters | LateRetries | NoFence | NumberedByRequest | Hush | LargerFetches | OpenEnds | EarlyHangUp | ListBootstrap | AbortsByItself | DeletedTopicCommits | ListedOnce | NoNullNames | RepeatDescribe
		anyLibrdkafka = NoPositionEpochs | SlowRevocation | RepeatOffsetFetch | NoRacks | Nudge | NudgeProducer | OwnersForWriters | Aliases | HintsOnAcks | NoFence | NumberedByTime | EarlyRefusals | LargerFetches | OpenEnds | EarlyHangUp | NoImpliedAcks | AbortsByItself | HeldMarkers | PairedWatermarks | FreshBrokers
		anyFranzGo    = Nudge | NudgeOnDeparture | NudgeProducer | Aliases | AwaitNews | NoFence | NumberedByTime | LargerFetches | OpenEnds | SteadyRetries | OffsetsInPlace | NoFeatureIfCapped | RenewJoins
	)
	for client, want := range map[introduction]Set{
		{"apache-kafka-java", "4.4.0"}:                      anyJava | Rebootstrap | SpareBrokers | CloseSeed | StayAtDeputy,
		{"apache-kafka-java", "3.4.0"}:                      anyJava | StayAtDeputy,
		{"apache-kafka-java", "3.3.2"}:                      anyJava | StayAtDeputy | NeverSteer,
		{"apache-kafka-java", "unknown"}:                    anyJava | NeverSteer,
		{"librdkafka", "2.16.1"}:                            anyLibrdkafka | RepeatHeartbeat | SpareJoins | WideMaps | WakeOffsets | LoneAcks | EpochAfterAbort | StandInForReaders | NewcomersGroups,
		{"librdkafka", "2.17.0"}:                            anyLibrdkafka | RepeatHeartbeat | SpareJoins | WideMaps | WakeOffsets | LoneAcks | EpochAfterAbort | StandInForReaders | NewcomersGroups,
		{"librdkafka", "2.4.0"}:                             anyLibrdkafka | NarrowMaps | LoneAcks | EpochAfterAbort | StandInForReaders,
		{"confluent-kafka-python", "2.12.0-rdkafka-2.12.0"}: anyLibrdkafka | TextInCommits | RepeatHeartbeat | SpareJoins | WideMaps | WakeOffsets | LoneAcks | EpochAfterAbort | StandInForReaders,
		{"some-wrapper", "v9.0.0-librdkafka-v1.9.0"}:        anyLibrdkafka | LoneAcks,
		{"confluent-kafka-js", "1.9.0-librdkafka-2.17.0"}:   anyLibrdkafka | RepeatHeartbeat | SpareJoins | WideMaps | WakeOffsets | LoneAcks | EpochAfterAbort | StandInForReaders | NewcomersGroups,
		{"kgo", "v1.18.1"}:                                  anyFranzGo | NeverSteer | UntoldEnds | NoRefusals,
		{"kgo", "v1.21.7"}:                                  anyFranzGo | NeverSteer | UntoldEnds | DoubtFirst | DoubtInTransactions,
		{"kgo", "v1.22.3"}:                                  anyFranzGo | NeverSteer | UntoldEnds | DoubtInTransactions,
		{"kgo", "v1.100.0"}:                                 anyFranzGo | DoubtInTransactions,
		{"kafka-python", "3.0.12"}:                          TextInCommits | WholeTopics | NoBumps | RefusalLast | NoFence | NumberedByTime | Hush | StayPaused | ListBootstrap | AbortsByItself,
		{"sarama", "v1.46.0"}:                               NoFence | NumberedByTime | AbortsByItself | StartBeforeMarkers,
		{"", ""}:                                            0,
	} {
		if got := Match(client.software, client.version); got != want {
			t.Errorf("%v gets %v, want %v", client, got.Names(), want.Names())
		}
	}
}

func TestEveryRowIsWhole(t *testing.T) {
	var members Set
	names := map[string]bool{}
	for _, w := range table {
		if names[w.name] || members.Has(w.member) || len(w.affects) == 0 || w.problem == "" || w.remedy == "" {
			t.Errorf("%s repeats another row, or lacks a column", w.name)
		}
		names[w.name], members = true, members|w.member
		for _, r := range w.affects {
			if w.member != 0 && r.client.is == nil && (r.client.looks == nil || !ForOrder.Has(w.member)) {
				t.Errorf("%s: %s cannot be recognised", w.name, r.client.name)
			}
			for _, end := range []string{r.from, r.before} {
				if _, ok := numbersOf(end); end != "" && !ok {
					t.Errorf("%s: %q is no version", w.name, end)
				}
			}
		}
		if _, err := os.Stat("../../" + w.code); err != nil {
			t.Errorf("%s: %v", w.name, err)
		}
	}
}

// A range may end only at a release whose source has the fix. A client that gives no version may be any release.
func TestAProtectionLastsUntilAReleaseIsKnownNotToNeedIt(t *testing.T) {
	for client, want := range map[introduction]Set{
		{"librdkafka", "2.17.0"}:                          LoneAcks | WakeOffsets,
		{"librdkafka", "99.0.0"}:                          LoneAcks | WakeOffsets,
		{"librdkafka", "nightly"}:                         LoneAcks | WakeOffsets,
		{"rust-rdkafka", "0.38.0"}:                        LoneAcks | WakeOffsets,
		{"confluent-kafka-js", "1.9.0-librdkafka-2.17.0"}: LoneAcks | WakeOffsets | SpareJoins | RepeatHeartbeat,
		{"apache-kafka-java", "unknown"}:                  NeverSteer,
		{"kgo", "unknown"}:                                NeverSteer | UntoldEnds | DoubtInTransactions,
	} {
		if lacks := want &^ Match(client.software, client.version); lacks != 0 {
			t.Errorf("%v lacks %v", client, lacks.Names())
		}
	}
}

type introduction struct{ software, version string }
