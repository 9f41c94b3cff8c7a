package mutants

// These take an object that the store does not serve for one that is not there. See journal/failed-reads.md.
var unservedMutants = []mutant{
	{
		name: "unserved: take a failed get of a spill for damage", file: "log/producers/recall.go", likeliest: "./internal/log/lane",
		text:     "case errors.Is(err, format.ErrDamaged):",
		with:     "case errors.Is(err, format.ErrDamaged) || errors.Is(err, store.ErrGivenUp):",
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
