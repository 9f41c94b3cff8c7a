package mutants

// These take an object that the store does not serve for one that is not there. See journal/failed-reads.md.
var unservedMutants = []mutant{
	{
		name: "unserved: take a failed get of a spill for an empty one", file: "log/producers/recall.go", likeliest: "./internal/log/lane",
		text:     "r.Unserved = err\n\t\treturn true",
		with:     "return false",
		caughtBy: "TestNoBatchIsJudgedByALogThatLacksWhatAnUnservedSpillHas",
	},
	{
		name: "unserved: let a cleaned log stand in for a spill", file: "log/producers/rebuild.go", likeliest: "./internal/log/lane",
		text:     "if first > 0 && (",
		with:     "if false && (",
		caughtBy: "TestNoBatchIsJudgedByALogThatLacksWhatAnUnservedSpillHas",
	},
	{
		name: "unserved: take any failed get for a missing object", file: "store/result.go", likeliest: "./internal/log/lane",
		text:     "return r.Err == nil && !r.found",
		with:     "return !r.found",
		caughtBy: "TestNoBatchIsJudgedByALogThatLacksWhatAnUnservedSpillHas",
	},
}

// The simulator loses no spill, and has no router of reads. See journal/bugs/woken-reads.md for all but the first.
var outdatedMutants = []mutant{
	{
		name: "unserved: let a cleaned log stand in for a lost spill", file: "log/producers/search.go", likeliest: "./internal/log/lane",
		text:     "log.firstAsSent() > 0",
		with:     "log.firstAsSent() < 0",
		caughtBy: "TestACleanedLogStandsInForALostSpillOnlyIfItHasTheProducersLastBatch",
	},
	{
		name: "outdated: serve an owner's events at any age", file: "serve/reading/outdated.go", likeliest: "./internal/node",
		text:     "return r.HasMaxAge() &&",
		with:     "return false &&",
		caughtBy: "TestAnOwnerServesNoEventThatASuccessorMayHaveDeleted",
	},
	{
		name: "outdated: serve a replica's events at any age", file: "serve/replica/read.go",
		text:     "|| read.HasMaxAge()",
		with:     "|| false",
		caughtBy: "TestAReplicaGivesNoEventsWhileItIsOlderThanTheReadAllows",
	},
	{
		name: "outdated: serve a release's events without asking where they went", file: "serve/replica/read.go",
		text:     "fold.Trace(from, fold.NoOffset, trail)",
		with:     "fold.Trace(from, read.Offset, trail)",
		caughtBy: "TestAReleaseGivesNoEventThatTheAdoptingLaneHasDeleted",
	},
}
