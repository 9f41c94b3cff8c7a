# `make help` lists the targets. A target's text is the comment after its "##".

STATICCHECK := honnef.co/go/tools/cmd/staticcheck@v0.8.2
GOVULNCHECK := golang.org/x/vuln/cmd/govulncheck@v1.10.0

# Every build tag in the tree, so that `make check` also reads the tests that `make test` leaves out.
TAGS := $(shell scripts/build-tags)

# Go calls an input hung after 10 s, so a run no longer than that can find no hang.
FUZZTIME ?= 15s

# Unlike getconf, nproc heeds taskset, by which .ci/run gives each target cores of its own.
CORES ?= $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Tests that each start a cluster spend most of their time waiting, so even two cores can take a few.
CLUSTERS_AT_ONCE ?= $(shell echo $$((2 + $(CORES))))

# Go calls a whole package hung after so many minutes. Below twelve cores fewer tests run at once, so the minutes are stretched.
# So they are by PATIENCE, for a target that gets only the processor time that others leave.
PATIENCE ?= 1
timeout = -timeout $(shell echo $$(($(PATIENCE) * ($(CORES) < 12 ? $(1) * 12 / $(CORES) : $(1)))))m

.DEFAULT_GOAL := help

.PHONY: help
help: ## List the targets
	@awk -F ':.*## ' '/^[a-z0-9-]+:.*## / { printf "  %-18s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

.PHONY: build
build: ## Build ./driftlog, one static binary
	CGO_ENABLED=0 go build -o driftlog ./cmd/driftlog

.PHONY: install
install: ## Install driftlog in GOBIN, which is ~/go/bin by default
	CGO_ENABLED=0 go install -trimpath ./cmd/driftlog

.PHONY: build-chaos
build-chaos: build ## Build ./driftlog-chaos too, the fault rig, which tests the ./driftlog beside it
	CGO_ENABLED=0 go build -o driftlog-chaos ./test/chaos/driftlog-chaos

# These start the binary and kill, freeze and time it, so they need cores to themselves.
E2E := ./test/e2e ./examples/ledger
UNITS = $(filter-out $(E2E:./%=driftlog/%),$(shell go list ./...))

# RUNS repeats the tests in virtual time, each time with the next seed. RUN chooses tests, and is taken as it is written.
RUNS ?= 1
RUN ?= .
SEED ?= 1
VIRTUAL_TEST = $(if $(filter none,$(SEED)),go test ./test/virtual,overlay=$$(go run ./test/virtual/seeded) && go test "$$overlay" ./test/virtual -seed $(SEED)) -tags synctests

.PHONY: test
test: test-units test-virtual ## Run the tests of each package, and of whole clusters in virtual time (needs only Go)

.PHONY: race
race: race-units race-virtual ## Run the same tests under the race detector (needs a C compiler)

.PHONY: test-units
test-units:
	@go test $(call timeout,10) $(UNITS)
	go test -tags portable ./internal/door/relay

.PHONY: race-units
race-units:
	@go test -race $$(scripts/race-flags) $(call timeout,10) $(UNITS)

.PHONY: test-virtual
test-virtual: ## Run only the clusters in virtual time, with RUNS (1) seeds from SEED (1) on; SEED=none leaves Go's runtime as it is
	$(VIRTUAL_TEST) -run '$(value RUN)' -count $(RUNS) $(call timeout,10 * $(RUNS)) $(TEST_FLAGS)

.PHONY: virtual-seeds
virtual-seeds: SEEDS = 1000
virtual-seeds: ## Draw SEEDS (1000) clusters with a door and their faults, from SEED on, and judge times too
	$(VIRTUAL_TEST) -run Drawn -count 1 -timeout 12h -seeds $(SEEDS)

# This one has no seed, so that goroutines are also preempted, as they are in production.
.PHONY: race-virtual
race-virtual:
	go test -race $$(scripts/race-flags synctests) -count $(RUNS) $(call timeout,15 * $(RUNS)) ./test/virtual

.PHONY: test-e2e
test-e2e: ## Run the tests of real processes (needs only Go)
	go test $(call timeout,10) $(E2E)

.PHONY: race-e2e
race-e2e: ## Run the same tests under the race detector (needs a C compiler)
	go test -race $$(scripts/race-flags) $(call timeout,10) $(E2E)

# A change is whatever differs from this commit.
BASE ?= $(shell git merge-base HEAD '@{upstream}' 2>/dev/null || git merge-base HEAD main 2>/dev/null || echo HEAD)
SIDE_BY_SIDE = --no-print-directory --keep-going --jobs $$((1 + $(CORES) / 8))

# Some unit tests use real sockets and timers, so the other targets get only the cores that those leave. Their last
# minutes are a few long packages, which leave nearly all. Side by side, each target would compile the same packages again.
.PHONY: quick
quick: ## Check a change in about five minutes on 32 cores (needs a C compiler, spin and shellcheck)
	@$(MAKE) --no-print-directory --jobs 2 compile compile-race
	@$(MAKE) --no-print-directory --keep-going --jobs $$(($(CORES) < 8 ? 1 : 3)) race-units test-units quick-untimed

.PHONY: compile compile-race quick-untimed
compile:
	@go build ./...

compile-race:
	@go build -race $$(scripts/race-flags) ./internal/node

quick-untimed:
	@nice -n 19 $(MAKE) $(SIDE_BY_SIDE) mutants SINCE=$(BASE) race-virtual sim SEEDS=1000 spec check test-zombies test-virtual

.PHONY: docs
docs: ## Rewrite the reference pages that are generated from the code
	REWRITE_DOCS=1 go test -count=1 -run 'PageIsCurrent$$' ./cmd/driftlog ./internal/catalog ./internal/kafka/api ./internal/kafka/compat ./test/docs ./test/known

RUFF_VERSION := 0.17.9
RUFF := .cache/ruff-$(RUFF_VERSION)/bin/ruff

$(RUFF):
	python3 -m venv .cache/ruff-$(RUFF_VERSION) && $(@D)/pip install --quiet --disable-pip-version-check ruff==$(RUFF_VERSION)

.PHONY: check
check: $(RUFF) ## Check formatting, vet, staticcheck, shellcheck, ruff and that go.mod is tidy (needs shellcheck and Python)
	@unformatted=$$(git ls-files -z '*.go' | xargs -0 gofmt -l); \
		[ -z "$$unformatted" ] || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet -tags '$(TAGS)' ./...
	go run $(STATICCHECK) -tags '$(TAGS)' ./...
	go mod tidy -diff
	git grep -nE '^#!.*[/ ](ba)?sh$$' | awk -F : '$$2 == 1 { print $$1 }' | xargs shellcheck
	git ls-files -z '*.py' | xargs -0 $(RUFF) check --no-cache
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
scale: build ## Measure growing, shrinking, many producers, connections and nodes, or only SCENARIO (docs/benchmarks.md)
	@go run ./test/scale --old-binary $(FIRST_DRIFTLOG) $(SCENARIO)

.PHONY: soak
soak: build ## See that memory, goroutines, descriptors and the bucket level off in an hour of churn
	@go run ./test/scale soak

.PHONY: spec
spec: ## Model-check the lane protocol, moves and transactions (needs spin and a C compiler)
	spec/run

SEEDS ?= 10000
SIM_TEST ?= Promises

.PHONY: sim
sim: ## Simulate SEEDS (10000) clusters and their faults, from SEED on (docs/testing.md)
	go test ./test/sim -count 1 -v -timeout 3h -seeds $(SEEDS) -first $(SEED)

.PHONY: sim-short
sim-short: SEEDS = 3000
sim-short: sim ## The first 3000 of those, which is what CI has cores for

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

.PHONY: dist
dist: $(HELM) ## Build a release in dist/: archives for Linux and macOS, the chart, and checksums
	HELM=$(HELM) scripts/dist

.PHONY: test-deploy
test-deploy: dist ## Check the release's files, an install from git, and deploy/ as far as can be without a container engine (needs promtool, docker-compose and haproxy)
	HELM=$(HELM) go test -tags deploy -count 1 -run Deployment ./test/e2e

.PHONY: fixture
fixture: ## Write test/e2e/testdata/format-N.zip anew; only for a format that was never released
	go test -tags fixture -count 1 -run WriteFixture ./test/e2e

# Release 0.1, which wrote format 1, two builds of format 2 that this one refuses to run beside, and the oldest that it does run beside.
FIRST_DRIFTLOG := $(CURDIR)/.cache/driftlog-e8c7b86ea78796fe534c4d537766fc15de413a96/driftlog
OUTDATED_DRIFTLOG := $(CURDIR)/.cache/driftlog-7108f58a962957fefc748871d53ceab82d951abc/driftlog
UNVETTED_DRIFTLOG := $(CURDIR)/.cache/driftlog-5b3c11bed619cfd13477e85ced06851b949a4a83/driftlog
OLD_DRIFTLOG := $(CURDIR)/.cache/driftlog-5d5728594d8dca4cc1584e27f202afa442f689c5/driftlog
# The last build of format 4.
LAST_DRIFTLOG := $(CURDIR)/.cache/driftlog-b3a6dea9eae5807c99198e4dbf6ca48abacc034f/driftlog

$(FIRST_DRIFTLOG) $(OUTDATED_DRIFTLOG) $(UNVETTED_DRIFTLOG) $(OLD_DRIFTLOG) $(LAST_DRIFTLOG): $(CURDIR)/.cache/driftlog-%/driftlog:
	@git cat-file -e '$*^{commit}' 2>/dev/null || \
		{ echo "commit $* is not in this clone, and the old build is made from it: try git fetch --unshallow"; exit 1; }
	rm -rf $(@D) && mkdir -p $(@D)/source
	git archive $* | tar -x -C $(@D)/source
	go build -C $(@D)/source -buildvcs=false -o $@ ./cmd/driftlog
	rm -rf $(@D)/source

scale: $(FIRST_DRIFTLOG)

.PHONY: test-upgrade
test-upgrade: $(FIRST_DRIFTLOG) $(OUTDATED_DRIFTLOG) $(UNVETTED_DRIFTLOG) $(OLD_DRIFTLOG) $(LAST_DRIFTLOG) ## Upgrade and roll back a cluster under load, and raise buckets of format 1 (needs git history)
	FIRST_DRIFTLOG=$(FIRST_DRIFTLOG) OUTDATED_DRIFTLOG=$(OUTDATED_DRIFTLOG) UNVETTED_DRIFTLOG=$(UNVETTED_DRIFTLOG) OLD_DRIFTLOG=$(OLD_DRIFTLOG) LAST_DRIFTLOG=$(LAST_DRIFTLOG) \
		go test -tags upgrade -count 1 -v -run TestUpgrade ./test/e2e

CASES := $(CURDIR)/.cache/cases

# The scripts reach no registry, so what they need is fetched here.
$(CASES)/installed: test/cases/requirements.txt test/cases/pom.xml test/clients/drivers/node/package-lock.json
	rm -rf $(@D) && python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement test/cases/requirements.txt
	mvn --batch-mode --quiet --file test/cases/pom.xml dependency:copy-dependencies -DoutputDirectory=$(@D)/jars
	cd $(@D) && go mod init reader && go get github.com/IBM/sarama@v1.62.0 github.com/twmb/franz-go/pkg/kgo@v1.22.4
	cp test/clients/drivers/node/package*.json $(@D) && cd $(@D) && npm ci --ignore-scripts --no-audit --no-fund --loglevel error
	touch $@

.PHONY: cases
cases: build $(CASES)/installed $(KAFKA_LIBS) ## Show the open bugs that have only a script, or those that match RUN (needs root, Java 17, Maven, Python, Node.js, micromamba, nft, tc)
	@$(MAKE) --no-print-directory --silent $(CONDA)/installed
	PATH="$(CASES)/bin:$$PATH" BINARY=$(CURDIR)/driftlog KAFKA_LIBS=$(abspath $(KAFKA_LIBS)) KAFKA_APPS=$(CASES)/jars \
		NODE_PATH=$(CASES)/node_modules MINIO=$(CONDA)/bin/minio \
		go test -C test/cases -tags cases -count 1 -parallel $$((1 + $(CORES) / 2)) -timeout 3h -run '/($(value RUN))'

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

FAKE_GCS_VERSION := v1.56.1
FAKE_GCS_PACKAGE := github.com/fsouza/fake-gcs-server@$(FAKE_GCS_VERSION)
FAKE_GCS := $(CURDIR)/.cache/fake-gcs-server-$(FAKE_GCS_VERSION)/fake-gcs-server

$(FAKE_GCS):
	GOBIN=$(@D) go install $(FAKE_GCS_PACKAGE)

# Azurite needs a newer Node.js than Debian has.
MINIO_VERSION := 2025.01.20.14.49.07
NODE_VERSION := 22.22.3
CONDA := $(CURDIR)/.cache/minio-$(MINIO_VERSION)-node-$(NODE_VERSION)

$(CONDA)/installed:
	rm -rf $(@D)
	micromamba create --quiet --yes --prefix $(@D) --channel conda-forge minio-server=$(MINIO_VERSION) nodejs=$(NODE_VERSION)
	touch $@

AZURITE := $(CURDIR)/.cache/azurite

$(AZURITE)/installed: $(CONDA)/installed test/emulators/azurite/package-lock.json
	mkdir -p $(@D) && cp test/emulators/azurite/package*.json $(@D)
	cd $(@D) && PATH="$(CONDA)/bin:$$PATH" npm ci --prefer-offline --ignore-scripts --no-audit --no-fund --loglevel error
	touch $@

.PHONY: emulators
emulators: $(FAKE_GCS) $(AZURITE)/installed

.PHONY: test-clouds
test-clouds: ## Run the stores' conformance, every command, and a cluster through faults on Azurite, fake-gcs-server and MinIO (needs micromamba)
	@$(MAKE) --no-print-directory --silent --jobs 2 emulators
	EMULATOR_NODE=$(CONDA)/bin/node EMULATOR_MINIO=$(CONDA)/bin/minio EMULATOR_AZURITE=$(AZURITE) EMULATOR_FAKE_GCS=$(FAKE_GCS) \
		go test -tags clouds -count $(RUNS) -p 1 $(call timeout,10) -run Emulator ./internal/store/driver ./test/e2e

# Nothing here fails this target: whichever needs the thing tries again, and says what is wrong.
.PHONY: ahead
ahead: ## Fetch and compile what the tests of real time need, and run none of them
	-go test -exec true -count 1 ./...
	-$(MAKE) --no-print-directory --keep-going emulators $(VERSITYGW) $(FIRST_DRIFTLOG) $(OUTDATED_DRIFTLOG) $(UNVETTED_DRIFTLOG) $(OLD_DRIFTLOG) $(LAST_DRIFTLOG) dist
	-git grep -l '^func Fuzz' -- '*_test.go' | xargs dirname | sort -u | xargs -I % go test -c -fuzz . -o /dev/null ./%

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
chaos-fresh: build-chaos ## The same with a seed drawn at random and merged batches, which fails only on safety
	rm -rf .cache/chaos-fresh
	./driftlog-chaos --safety-only --compression zstd --dir .cache/chaos-fresh $(CHAOS_FLAGS)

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
		--compression lz4 --seed $(CHAOS_ALL_FEATURES_SEED) --rate 500 --duration 90s $(CHAOS_ALL_FEATURES_EPISODES) --dir .cache/chaos-all-features $(CHAOS_FLAGS)

# This seed too was chosen before the first run. The opening has every episode in which a door fails.
CHAOS_DOORS_SEED ?= 3601

.PHONY: chaos-doors
chaos-doors: build-chaos ## The same with half of the clients behind two doors, which fail too
	rm -rf .cache/chaos-doors
	./driftlog-chaos --doors 2 --features transactions,compaction,deletion --secure --uncapped --safety-only --require-all-features \
		--seed $(CHAOS_DOORS_SEED) --rate 300 --duration 45s $(CHAOS_ALL_FEATURES_EPISODES) --dir .cache/chaos-doors $(CHAOS_FLAGS)

.PHONY: bench-archive
bench-archive: ## Seek in 14 days of index, and replay packs (about 6 minutes and 10 GB)
	go test ./internal/log/archive/ -run '^$$' -bench Fortnight
	go test ./internal/log/archive/ -run '^$$' -bench Replay -benchtime 1x -cpu 2

FAILOVER_FLAGS ?= --clients java,librdkafka --stock

.PHONY: failover
failover: build-chaos ## Measure how long appends stall when a node fails (test/chaos/README.md; about an hour)
	./driftlog-chaos failover $(FAILOVER_FLAGS); first=$$?; \
		./driftlog-chaos failover $(FAILOVER_FLAGS) --lane-load 0 && exit $$first

.PHONY: failover-doors
failover-doors: build-chaos ## Measure what failures cost stock clients of six libraries behind a door (test/chaos/README.md; about seven minutes)
	./driftlog-chaos stock --within 2s; first=$$?; \
		./driftlog-chaos stock --within 2s --partitions 5000 --members 0 --only replace-all,replace-all-in-silence && exit $$first

KNOWN_DOORS := ./driftlog-chaos stock --within 10s --partitions 2 --producers 1

.PHONY: known-doors
known-doors: build-chaos ## Play the failures behind the known issues that a door ends, and fail on a wait of 10 s or a rebalance (about five minutes)
	$(KNOWN_DOORS) --zones 2 --consumer client.rack=zone-0 --clients java-4.4.0,confluent-kafka,confluent-kafka-2.0.2,franz-go \
		--victims coordinator --only freeze,client-cut,client-reset,kill-two,kill-after-a-freeze,marooned,replace-all-in-silence
	$(KNOWN_DOORS) --members 0 --clients java-3.9.2,kafkajs,kafka-python,aiokafka --only replace-all-in-silence
	$(KNOWN_DOORS) --members 0 --clients java-4.4.0,confluent-kafka,franz-go --only outage-with-a-freeze

.PHONY: order
order: ## Judge the order of every client without idempotence while a cluster grows (timed, so it needs an idle machine)
	go test -C test/clients -tags clients -count 1 -v -parallel 1 -timeout 20m -run WithoutIdempotenceKeepTheirOrder -timed
