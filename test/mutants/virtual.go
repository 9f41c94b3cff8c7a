package mutants

// These are in code that the simulator leaves out. Whole nodes in virtual time must catch them.
var virtualMutants = []mutant{
	{
		name: "shells: tell the Kafka server of no pause", file: "node/node.go",
		text:      "Pauses: n.pauses,",
		with:      "",
		likeliest: virtualTests, caughtBy: "TestADeletionThatWaitedAtAFrozenNodeRemovesNoLaterEvent",
	},
	{
		name: "shells: date a request by when it was read", file: "kafka/api/woken.go",
		text:      "Permit(c.Age().NotBefore)",
		with:      "Permit(c.conn.server.config.Pauses.WokeAt())",
		likeliest: virtualTests, caughtBy: "TestADeletionThatWaitedAtAFrozenNodeRemovesNoLaterEvent",
	},
	{
		name: "shells: never ask whether a client has hung up", file: "kafka/api/woken.go",
		text:      ".Until(c.callerGone())",
		with:      "",
		likeliest: virtualTests, caughtBy: "TestATopicOutlivesADeletionWhoseClientHungUpDuringAnOutage",
	},
	{
		name: "shells: call a shard's records committed at once", file: "log/laneio/lane.go",
		text:      "o.Write(records, done)",
		with:      "o.Write(records, func(error) {}); go done(nil)",
		likeliest: virtualTests, caughtBy: "TestACommitIsAcknowledgedOnlyOnceTheStoreTakesPuts",
	},
}

// virtualTests need the build tag "synctests".
const virtualTests = "./test/virtual"
