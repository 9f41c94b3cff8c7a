package mutants

// The unit tests of packages steer and compat mostly go through a server, so they are in package api.

var steeringMutants = []mutant{
	{
		name: "steering: give a frozen node no alias", file: "kafka/steer/alias.go", likeliest: "./internal/kafka/api",
		text:     "alias.ID = a.ID",
		with:     "alias = a.Broker",
		caughtBy: "TestEachProducerHearsOfASilentNodeInItsOwnWayAndOnce",
	},
	{
		name: "steering: leave a client at a node that is not in its map", file: "kafka/steer/nudge.go", likeliest: "./internal/kafka/api",
		text:     "if !placed || !strays {",
		with:     "if true || !placed || !strays {",
		caughtBy: "TestAnIdempotentProducerThatItsMapSendsElsewhereIsNudgedEverMoreSeldom",
	},
}

var beliefMutants = []mutant{
	{
		name: "answers: take a client to doubt every batch", file: "kafka/compat/produce_answers.go", likeliest: "./internal/kafka/api",
		text:     "return a.behindFailure(), a.doubted",
		with:     "return a.behindFailure(), true",
		caughtBy: "TestFranzGoIsRefusedOnlyABatchThatItKnowsToBeInDoubt",
	},
	{
		name: "answers: refuse a batch that has no outcome yet", file: "kafka/compat/produce_answers.go", likeliest: "./internal/kafka/api",
		text:     "return -1, -1, errUndecided",
		with:     "return -1, -1, ErrStoreSilent",
		caughtBy: "TestAnAppendThatTheLaneSitsOnIsRefusedWithinFiveSeconds",
	},
}
