# `make help` lists the targets. A target's text is the comment after its "##".

STATICCHECK := honnef.co/go/tools/cmd/staticcheck@v0.8.2
GOVULNCHECK := golang.org/x/vuln/cmd/govulncheck@v1.10.0

# Every build tag in the tree, so that `make check` also reads the tests that `make test` leaves out.
TAGS := $(shell scripts/build-tags)

# Go calls an input hung after 10 s, so a run no longer than that can find no hang.
FUZZTIME ?= 15s

# Unlike getconf, nproc heeds taskset, by which .ci/run gives each target cores of its own.
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Tests that each start a cluster spend most of their time waiting, so even two cores can take a few.
CLUSTERS_AT_ONCE ?= $(shell echo $$((2 + $(CORES))))

# Go calls a whole package hung after so many minutes. Below twelve cores fewer tests run at once, so the minutes are stretched.
timeout = -timeout $(shell echo $$(($(CORES) < 12 ? $(1) * 12 / $(CORES) : $(1))))m

.DEFAULT_GOAL := help

.PHONY: help
help: ## List the targets
	@awk -F ':.*## ' '/^[a-z0-9-]+:.*## / { printf "  %-18s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

.PHONY: build
build: ## Build ./driftlog, one static binary
	CGO_ENABLED=0 go build -o driftlog ./cmd/driftlog

.PHONY: build-chaos
build-chaos: build ## Build ./driftlog-chaos too, the fault rig, which tests the ./driftlog beside it
	CGO_ENABLED=0 go build -o driftlog-chaos ./test/chaos/driftlog-chaos

# These start the binary and kill, freeze and time it, so they need cores to themselves.
E2E := ./test/e2e ./examples/ledger
UNITS = $(filter-out $(E2E:./%=driftlog/%),$(shell go list ./...))

# RUNS repeats the tests in virtual time, no two runs of which are alike.
RUNS ?= 1

.PHONY: test
test: test-units test-virtual ## Run the tests of each package, and of whole clusters in virtual time (needs only Go)

.PHONY: race
race: race-units race-virtual ## Run the same tests under the race detector (needs a C compiler)

.PHONY: test-units
test-units:
	@go test $(call timeout,10) $(UNITS)

.PHONY: race-units
race-units:
	@go test -race $$(scripts/race-flags) $(call timeout,10) $(UNITS)

.PHONY: test-virtual
test-virtual: ## Run only the clusters in virtual time, RUNS (1) times
	go test -tags synctests -count $(RUNS) $(call timeout,10 * $(RUNS)) ./test/virtual

.PHONY: race-virtual
race-virtual:
	go test -race $$(scripts/race-flags synctests) -count $(RUNS) $(call timeout,10 * $(RUNS)) ./test/virtual

.PHONY: test-e2e
test-e2e: ## Run the tests of real processes (needs only Go)
	go test $(call timeout,10) $(E2E)

.PHONY: race-e2e
race-e2e: ## Run the same tests under the race detector (needs a C compiler)
	go test -race $$(scripts/race-flags) $(call timeout,10) $(E2E)

# A change is whatever differs from this commit.
BASE ?= $(shell git merge-base HEAD '@{upstream}' 2>/dev/null || git merge-base HEAD main 2>/dev/null || echo HEAD)
SIDE_BY_SIDE = --no-print-directory --keep-going --jobs $$((1 + $(CORES) / 8))

# Some unit tests use real sockets and timers, so they end before the targets start that use every core.
.PHONY: quick
quick: ## Check a change in about five minutes on 32 cores (needs a C compiler, spin and shellcheck)
	@$(MAKE) $(SIDE_BY_SIDE) race-units test-units
	@$(MAKE) $(SIDE_BY_SIDE) mutants SINCE=$(BASE) spec check race-virtual sim SEEDS=1000 test-zombies test-virtual

.PHONY: check
check: ## Check formatting, vet, staticcheck, shellcheck and that go.mod is tidy (needs shellcheck)
	@unformatted=$$(git ls-files -z '*.go' | xargs -0 gofmt -l); \
		[ -z "$$unformatted" ] || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet -tags '$(TAGS)' ./...
	go run $(STATICCHECK) -tags '$(TAGS)' ./...
	go mod tidy -diff
	git grep -nE '^#!.*[/ ](ba)?sh$$' | awk -F : '$$2 == 1 { print $$1 }' | xargs shellcheck
	cd test/clients/drivers/go && go vet . && go run $(STATICCHECK) . && go mod tidy -diff

.PHONY: fuzz
fuzz: ## Run every fuzz test for FUZZTIME (15s), several at once
	scripts/fuzz $(FUZZTIME)

.PHONY: vulncheck
vulncheck: ## Look for known vulnerabilities in what the binary uses (needs the internet)
	go run $(GOVULNCHECK) ./...

WORKLOAD ?= smoke
ROUNDS ?= 2
KAFKA_LIBS := .cache/kafka-server
BENCHMARK = go run ./test/benchmark --workload '$(WORKLOAD)' $(addprefix --set ,$(SET)) \
	--node-binary '$(NODE_BINARY)' --node-flags '$(NODE_FLAGS)' --producers '$(PRODUCERS)' $(BENCH_FLAGS)

.PHONY: bench
bench: build ## Start a cluster and run WORKLOAD on it (docs/benchmarks.md)
	@$(BENCHMARK)

.PHONY: bench-kafka
bench-kafka: build $(KAFKA_LIBS) ## Run WORKLOAD on Apache Kafka and on Driftlog in turn (needs Java 17 and Maven)
	@$(BENCHMARK) --kafka-libs $(KAFKA_LIBS) --rounds $(ROUNDS) \
		--record docs/performance/runs.tsv --commit $(shell git describe --always --dirty --exclude "*")

$(KAFKA_LIBS): test/benchmark/kafka/pom.xml
	rm -rf $@ $@.partial
	mvn --batch-mode --quiet --file $< dependency:copy-dependencies -DoutputDirectory=$(abspath $@.partial)
	mv $@.partial $@

.PHONY: scale
scale: build ## Measure growing, shrinking, many producers, connections and nodes, or only SCENARIO (docs/scenarios.md)
	@go run ./test/scale --old-binary $(FIRST_DRIFTLOG) $(SCENARIO)

.PHONY: soak
soak: build ## See that memory, goroutines, descriptors and the bucket level off in an hour of churn
	@go run ./test/scale soak

.PHONY: spec
spec: ## Model-check the lane protocol, moves and transactions (needs spin and a C compiler)
	spec/run

SEEDS ?= 10000
SEED ?= 1
SIM_TEST ?= Promises

.PHONY: sim
sim: ## Simulate SEEDS (10000) clusters and their faults, from SEED on (docs/testing.md)
	go test ./test/sim -count 1 -v -timeout 3h -seeds $(SEEDS) -first $(SEED)

.PHONY: sim-fresh
sim-fresh: ## The same from a seed drawn at random, which fails only on safety
	go test ./test/sim -count 1 -v -timeout 3h -seeds $(SEEDS) -safety-only -first $(strip $(shell od -An -N4 -tu4 /dev/urandom))

.PHONY: sim-trace
sim-trace: ## Write all that happens in SEED to .cache/sim.trace
	@mkdir -p .cache
	go test ./test/sim -count 1 -run $(SIM_TEST) -args -first $(SEED) -trace $(abspath .cache/sim.trace)

.PHONY: mutants
mutants: ## Break one rule at a time in the real code, and show which tests catch it; with SINCE=commit, only in files changed since
	go test ./test/mutants -tags mutants -count 1 -v -timeout 3h -since '$(SINCE)'

# With no package named, go test also shows what passing tests print, which is their expected failures.
.PHONY: test-clients
test-clients: ## Run other people's Kafka clients against a cluster (needs Java 17, Maven, Python, Node.js, kcat)
	@mkdir -p .cache/clients
	go test -C test/clients -tags clients -count 1 -parallel $(CLUSTERS_AT_ONCE) $(call timeout,40) -artifacts -outputdir $(abspath .cache/clients)

# These tests mostly wait for the applications' own timeouts, so a core can take one.
.PHONY: test-apps
test-apps: ## Run Kafka Streams, Flink, Connect and others through faults, and count exactly (needs Java 17, Maven, Python)
	rm -rf .cache/apps && mkdir -p .cache/apps
	go test -C test/apps -tags apps -count 1 -v -parallel $(CLUSTERS_AT_ONCE) $(call timeout,20) -artifacts -outputdir $(abspath .cache/apps)

.PHONY: test-console
test-console: ## Drive the console in headless Chromium, and leave screenshots in .cache/console
	@mkdir -p .cache/console
	go test -tags chromium -count 1 -run InABrowser -artifacts -outputdir $(abspath .cache/console) ./test/e2e

HELM_VERSION := v4.3.2
HELM_PACKAGE := helm.sh/helm/v4/cmd/helm@$(HELM_VERSION)
HELM := $(CURDIR)/.cache/helm-$(HELM_VERSION)/helm

$(HELM):
	GOBIN=$(@D) go install $(HELM_PACKAGE)

.PHONY: test-deploy
test-deploy: $(HELM) ## Check deploy/ as far as can be without a container engine (needs promtool and docker-compose)
	HELM=$(HELM) go test -tags deploy -count 1 -run Deployment ./test/e2e

.PHONY: fixture
fixture: ## Write test/e2e/testdata/format-N.zip anew; only for a format that was never released
	go test -tags fixture -count 1 -run WriteFixture ./test/e2e

# Release 0.1, which wrote format 1, and the oldest and the last build that this one runs beside.
FIRST_DRIFTLOG := $(CURDIR)/.cache/driftlog-e8c7b86ea78796fe534c4d537766fc15de413a96/driftlog
OLD_DRIFTLOG := $(CURDIR)/.cache/driftlog-7108f58a962957fefc748871d53ceab82d951abc/driftlog
LAST_DRIFTLOG := $(CURDIR)/.cache/driftlog-5b3c11bed619cfd13477e85ced06851b949a4a83/driftlog

$(FIRST_DRIFTLOG) $(OLD_DRIFTLOG) $(LAST_DRIFTLOG): $(CURDIR)/.cache/driftlog-%/driftlog:
	@git cat-file -e '$*^{commit}' 2>/dev/null || \
		{ echo "commit $* is not in this clone, and the old build is made from it: try git fetch --unshallow"; exit 1; }
	rm -rf $(@D) && mkdir -p $(@D)/source
	git archive $* | tar -x -C $(@D)/source
	go build -C $(@D)/source -buildvcs=false -o $@ ./cmd/driftlog
	rm -rf $(@D)/source

scale: $(FIRST_DRIFTLOG)

.PHONY: test-upgrade
test-upgrade: $(FIRST_DRIFTLOG) $(OLD_DRIFTLOG) $(LAST_DRIFTLOG) ## Upgrade and roll back a cluster under load, and raise buckets of format 1 (needs git history)
	FIRST_DRIFTLOG=$(FIRST_DRIFTLOG) OLD_DRIFTLOG=$(OLD_DRIFTLOG) go test -tags upgrade -count 1 -v -run TestUpgrade ./test/e2e
	OLD_DRIFTLOG=$(LAST_DRIFTLOG) go test -tags upgrade -count 1 -v -run TestUpgrade -skip 'FirstFormat|SleptThroughIt' ./test/e2e

.PHONY: test-zombies
test-zombies: ## Pause an owner at every step of packing, cleaning, retention and collection
	go test -count 1 -run ZombieAtAnyStep ./test/history -stride 1

VERSITYGW_VERSION := v1.8.0
VERSITYGW_PACKAGE := github.com/versity/versitygw/cmd/versitygw@$(VERSITYGW_VERSION)
VERSITYGW := $(CURDIR)/.cache/versitygw-$(VERSITYGW_VERSION)/versitygw

$(VERSITYGW):
	GOBIN=$(@D) go install $(VERSITYGW_PACKAGE)

.PHONY: test-versitygw
test-versitygw: $(VERSITYGW) ## Run the tests named for versitygw, an S3 server that we did not write
	VERSITYGW=$(VERSITYGW) go test -tags versitygw -count=1 -run Versitygw ./internal/store/driver/ ./test/...

.PHONY: download-tools
download-tools: ## Download the sources of helm, versitygw and staticcheck, and build nothing
	for tool in $(HELM_PACKAGE) $(VERSITYGW_PACKAGE) $(STATICCHECK); do go install -n $$tool >/dev/null 2>&1 || exit; done

.PHONY: bench-store
bench-store: ## Measure the store client: CPU, outages, twins and priorities (about 15 minutes)
	go test ./internal/store/driver/ -run '^$$' -bench 'S3'
	go test ./internal/store/driver/ -run '^$$' -bench 'Recovery' -benchtime 10x
	go test ./internal/store/driver/ -run '^$$' -bench 'Twins|Storm' -benchtime 1500x -timeout 30m

CHAOS_FLAGS ?= --clients java,librdkafka

# A change must keep every promise under this schedule of faults. It is not changed to make a run pass.
CHAOS_SEED ?= 3001

.PHONY: chaos
chaos: build-chaos ## Break a cluster for a quarter of an hour and check every promise (needs Linux, Java 17, Maven, Python)
	rm -rf .cache/chaos
	./driftlog-chaos --seed $(CHAOS_SEED) --dir .cache/chaos $(CHAOS_FLAGS)

.PHONY: chaos-fresh
chaos-fresh: build-chaos ## The same with a seed drawn at random, which fails only on safety
	rm -rf .cache/chaos-fresh
	./driftlog-chaos --safety-only --dir .cache/chaos-fresh $(CHAOS_FLAGS)

.PHONY: chaos-secure
chaos-secure: build-chaos ## The same for two minutes, with TLS, SCRAM and ACLs
	rm -rf .cache/chaos-secure
	./driftlog-chaos --secure --duration 2m --dir .cache/chaos-secure $(CHAOS_FLAGS)

# This seed was chosen before the first run, and is not changed either.
CHAOS_FEATURES_SEED ?= 1601

.PHONY: chaos-features
chaos-features: build-chaos ## The same for about six minutes, with transactions and compacted topics too
	rm -rf .cache/chaos-features
	./driftlog-chaos --features transactions,compaction --seed $(CHAOS_FEATURES_SEED) --duration 2m30s --dir .cache/chaos-features $(CHAOS_FLAGS)

# So were this seed, its episodes and its rate. The episodes are those that change a lane's owner or leave a zombie.
CHAOS_ALL_FEATURES_SEED ?= 4201
CHAOS_ALL_FEATURES_EPISODES := \
	--only "kill the instant after an ack,freeze the instant after an ack,isolate the instant after an ack" \
	--only "stutter,zombie,two zombies on one lane,kill the successor,die with puts on their way,replace all" \
	--only "cut between nodes,one node's store is unwell" \
	--only "cut a member from its owner,owner and standby fail together,a node fails as lanes split"

.PHONY: chaos-all-features
chaos-all-features: build-chaos ## Five minutes with transactions, compaction, KIP-848 groups, DeleteRecords and TLS, which fail only on safety
	rm -rf .cache/chaos-all-features
	./driftlog-chaos --features transactions,compaction,deletion --secure --uncapped --safety-only --require-all-features \
		--seed $(CHAOS_ALL_FEATURES_SEED) --rate 500 --duration 90s $(CHAOS_ALL_FEATURES_EPISODES) --dir .cache/chaos-all-features $(CHAOS_FLAGS)

.PHONY: bench-archive
bench-archive: ## Seek in 14 days of index, and replay packs (about 6 minutes and 10 GB)
	go test ./internal/log/archive/ -run '^$$' -bench Fortnight
	go test ./internal/log/archive/ -run '^$$' -bench Replay -benchtime 1x -cpu 2

FAILOVER_FLAGS ?= --clients java,librdkafka --stock

.PHONY: failover
failover: build-chaos ## Measure how long appends stall when a node fails (docs/failover.md; about an hour)
	./driftlog-chaos failover $(FAILOVER_FLAGS); first=$$?; \
		./driftlog-chaos failover $(FAILOVER_FLAGS) --lane-load 0 && exit $$first

.PHONY: order
order: ## Judge the order of every client without idempotence while a cluster grows (timed, so it needs an idle machine)
	go test -C test/clients -tags clients -count 1 -v -parallel 1 -timeout 20m -run WithoutIdempotenceKeepTheirOrder -timed
