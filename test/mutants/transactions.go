package mutants

// These break the shard's half of a transaction, and a group's. The rules are those of journal/modelling-transactions.md.
var transactionMutants = []mutant{
	{
		name: "transactions, rule 1: acknowledge offsets before their part is enlisted", file: "coordinator/group/parts.go",
		text: "for p.enlisted && len(p.waiters) > 0",
		with: "for len(p.waiters) > 0",
	},
	{
		name: "transactions, rule 1: answer for offsets before they are committed", file: "coordinator/group/parts.go",
		text: " && p.waiters[0].stored {",
		with: " {",
	},
	{
		name: "transactions, rule 2: tell of an enlistment before it is committed", file: "coordinator/transaction/parts.go",
		text: "t.savePart(e)\n\tt.machine.state.Afterwards(func() {",
		with: "t.savePart(e)\n\tfunc(now func()) { now() }(func() {",
	},
	{
		name: "transactions, rule 2: tell of an outcome before it is committed", file: "coordinator/transaction/requests.go",
		text: "t.machine.state.Afterwards(func() {",
		with: "func(now func()) { now() }(func() {",
	},
	{
		name: "transactions, rule 2: refuse a part without a confirmation", file: "coordinator/transaction/parts.go",
		text: "m.state.Afterwards(func() { m.config.Send(refusal) })",
		with: "m.config.Send(refusal)",
	},
	{
		name: "transactions, rule 2: answer EndTxn from memory", file: "coordinator/transaction/machine.go",
		text: "return stored && holds()",
		with: "return (stored || t.last == committed) && holds()",
	},
	{
		name: "transactions, rule 2: answer any request before its records are committed", file: "coordinator/transaction/machine.go",
		text: "t.machine.state.Afterwards(",
		with: "func(now func()) { now() }(",
	},
	{
		name: "transactions, rule 3: enlist a part of an old epoch", file: "coordinator/transaction/parts.go",
		text: "if t.admit(from) != nil {",
		with: "if t == nil {",
	},
	{
		name: "transactions, rule 4: time out in the same epoch", file: "coordinator/transaction/parts.go",
		text: "t.fence()",
		with: "t.end(fenced)",
	},
	{
		name: "transactions, rule 4: time out a part without looking for it", file: "coordinator/transaction/parts.go",
		text: "case kind == part.Closed:",
		with: "case kind == part.Closed && e.outcome == undecided:\n\t\tt.fence()\n\t\tt.save()\n\tcase kind == part.Closed:",
	},
	{
		name: "transactions, rule 5: take a group's inherited part for enlisted", file: "coordinator/group/pending.go",
		text: "g.addPart(name, producer).inherited = true",
		with: "g.addPart(name, producer).enlisted = true",
	},
	{
		name: "parts: add to an inherited part before it is enlisted again", file: "log/lane/parts.go",
		text: " || p.inherited && !p.enlisted",
		with: "",
	},
	{
		name: "transactions, rule 5: add offsets to an inherited part", file: "coordinator/group/pending.go",
		text: " || p.inherited && !p.enlisted",
		with: "",
	},
	{
		name: "transactions, rule 6: forget an outcome once it is sent", file: "coordinator/transaction/parts.go",
		text: "e.due = m.now + part.Retry",
		with: "if e.due = m.now + part.Retry; e.outcome != undecided {\n\t\t\tdelete(t.parts, e.name)\n\t\t}",
	},
	{
		name: "transactions, rule 6: give a group's parts the names of an earlier owner's", file: "coordinator/group/parts.go",
		text: "m.state.Put(termKey, e.Buf)",
		with: "",
	},
	{
		name: "transactions, rule 6: take an aborted part for a committed one after a takeover", file: "coordinator/transaction/requests.go",
		text: "o != committed {",
		with: "false {",
	},
	{
		name: "transactions, rule 6: say that a group's part is closed before that is committed", file: "coordinator/group/parts.go",
		text: "}\n\t\tconfirmed(part.Closed)",
		with: "}\n\t\tps.send(message.Answer(part.Closed, ps.term))",
	},
	{
		name: "transactions, rule 6: let a new owner take a committed part for an open one", file: "coordinator/transaction/records.go",
		text: "case e.serial < t.serial:",
		with: "case false:",
	},
	{
		name: "transactions, rule 7: answer before the markers are committed", file: "coordinator/transaction/machine.go",
		text: "t.current}, t.marked)",
		with: "t.current}, func() bool { return true })",
	},
	{
		name: "transactions, rule 7: under KIP-890, answer EndTxn on its record alone", file: "coordinator/transaction/requests.go",
		text: "\t\tt.answerOnceMarked(ticket)",
		with: "\t\tm.state.Reply(shard.Reply{Ticket: ticket, Answer: t.current})",
	},
	{
		name: "transactions, rule 7: answer a repeated EndTxn on its record alone", file: "coordinator/transaction/requests.go",
		text: "}\n\tt.answerOnceMarked(ticket)",
		with: "}\n\tt.machine.state.Reply(shard.Reply{Ticket: ticket, Answer: t.current})",
	},
	{
		name: "transactions, rule 8: take EndTxn from an old connection", file: "coordinator/transaction/requests.go",
		text: "case !r.OwnEpoch && !r.SentOnce && !t.gate.Pass(on, m.config.Now()):",
		with: "case false:",
	},
	{
		name: "transactions, rule 8: trust old connections after a takeover", file: "coordinator/transaction/records.go",
		text: "gate := part.Gate{At: m.config.Now()}",
		with: "gate := part.Gate{}",
	},
	{
		name: "transactions, rule 8: take offsets from an old connection", file: "coordinator/group/pending.go",
		text: "case !m.parts.admit(gateOf(r.Producer), r.connection):",
		with: "case false:",
	},
	{
		name: "transactions, rule 9: sweep nothing after an abort", file: "coordinator/transaction/requests.go",
		text: "t.tainted = true",
		with: "",
	},
	{
		name: "transactions, rule 9: forget an abort in a takeover", file: "coordinator/transaction/records.go",
		text: "e.Bool(t.tainted)",
		with: "e.Bool(false)",
	},
	{
		name: "transactions, rule 9: count an earlier abort's sweep", file: "coordinator/transaction/places.go",
		text: " || message.Nonce != t.nonce",
		with: "",
	},
	{
		name: "transactions, rule 9: enlist a part from a place that is not swept", file: "coordinator/transaction/parts.go",
		text: "if !t.expects(message) {",
		with: "if false {",
	},
	{
		name: "transactions, rule 9: let a group's sweep spare the connections", file: "coordinator/group/parts.go",
		text: "ps.setGate(gateOf(message.Producer), part.Gate{At: ps.now()})",
		with: "",
	},
	{
		name: "transactions, rule 9: count a sweep from before a refusal", file: "coordinator/transaction/places.go",
		text: "t.nonce = t.machine.random.Uint64() //",
		with: "//",
	},
	{
		name: "transactions: take offsets from a member that has been replaced", file: "coordinator/group/committer.go",
		text: " && from == Identity{Generation: NoGeneration}:",
		with: ":",
	},
	{
		name: "transactions: give a stable offset while another is pending", file: "coordinator/group/commits.go",
		text: "if r.Stable && len(g.pending[p]) > 0 {",
		with: "if false {",
	},
	{
		name: "transactions: time out at a takeover", file: "coordinator/transaction/records.go",
		text: "e.due = t.timeLeft(e)",
		with: "e.due = 0",
	},
}

// These do harm only if a producer goes on before its last transaction's markers are committed: because it gave up on
// EndTxn, or an earlier build answered that. The simulator's do so only once a place has changed hands.
var earlyProducerMutants = []mutant{
	{
		name: "transactions, rule 7: add to the next transaction before the markers are committed", file: "coordinator/transaction/places.go",
		text: "case !t.marked():",
		with: "case false:",
	},
	{
		name: "transactions, rule 7: enlist the next transaction's part before the markers are committed", file: "coordinator/transaction/parts.go",
		text: "if !t.marked() {",
		with: "if false {",
	},
}

// These need a producer that gives up on a request and commits, or aborts a commit, or an earlier build. The simulator has none of those.
var placeMutants = []mutant{
	{
		name: "transactions: take an abort after a commit for an empty transaction's", file: "coordinator/transaction/requests.go",
		text: "t.movedOn && wish == aborted",
		with: "wish == aborted",
	},
	{
		name: "transactions: sweep nothing after a commit that lacks a part", file: "coordinator/transaction/requests.go",
		text: " || t.awaitsWrite()",
		with: "",
	},
	{
		name: "transactions: enlist a part from a place that was not added", file: "coordinator/transaction/places.go",
		text: "(ownEpoch || t.addsUnknown) && !t.needsSweep(p)",
		with: "(ownEpoch || true) && !t.needsSweep(p)",
	},
	{
		name: "transactions: overlook an earlier build's abort", file: "coordinator/transaction/places.go",
		text: "(ownEpoch || t.addsUnknown) && !t.needsSweep(p)",
		with: "ownEpoch && !t.needsSweep(p) || t.addsUnknown",
	},
	{
		name: "transactions: enlist a refused part for its next owner", file: "coordinator/transaction/places.go",
		text: "(ownEpoch || t.addsUnknown) && !t.needsSweep(p)",
		with: "ownEpoch || t.addsUnknown && !t.needsSweep(p)",
	},
}
