# Fetches each client library and builds its driver, into .cache/clients at the root of the repository.
# Package clients runs this; each target leaves a file named "ready" once it is complete.

OUT ?= $(abspath ../../../.cache/clients)

# Maven's local repository is not safe to fill from several processes.
MVN = flock $(OUT)/maven.lock mvn --batch-mode --quiet --file java/pom.xml dependency:copy-dependencies

$(OUT)/java-%/ready: java/pom.xml java/Driver.java java/Bookmarks.java
	rm -rf $(@D) && mkdir -p $(@D)
	$(MVN) -Dkafka.version=$* -DoutputDirectory=$(@D)
	javac -nowarn -classpath '$(@D)/*' -d $(@D) java/Driver.java java/Bookmarks.java
	touch $@

$(OUT)/script-java-%/ready: java/pom.xml java/Script.java
	rm -rf $(@D) && mkdir -p $(@D)
	$(MVN) -Dkafka.version=$* -DoutputDirectory=$(@D)
	javac -nowarn -classpath '$(@D)/*' -d $(@D) java/Script.java
	touch $@

$(OUT)/tools-%/ready: java/pom.xml
	rm -rf $(@D) && mkdir -p $(@D)
	$(MVN) -Dkafka.version=$* -DoutputDirectory=$(@D) --activate-profiles tools
	touch $@

$(OUT)/python/ready: python/requirements.txt $(wildcard python/*.py)
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement python/requirements.txt
	cp python/*.py $(@D)
	touch $@

$(OUT)/node/ready: $(wildcard node/*)
	mkdir -p $(@D) && cp node/* $(@D)
	cd $(@D) && npm ci --silent
	touch $@

$(OUT)/go/ready: $(wildcard go/*.go go/go.*)
	go build -C go -o $(@D)/driver .
	touch $@

# Old releases have the same drivers. Each Go one has its own module file, in go/old.

$(OUT)/franz-go-%/ready: go/old/franz-go-%.mod go/main.go go/franz.go
	go build -C go -modfile old/$(<F) -o $(@D)/driver main.go franz.go
	touch $@

$(OUT)/sarama-%/ready: go/old/sarama-%.mod go/main.go go/sarama.go
	go build -C go -modfile old/$(<F) -o $(@D)/driver main.go sarama.go
	touch $@

$(OUT)/confluent-kafka-%/ready: python/contract.py python/drive_confluent_kafka.py
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check confluent-kafka==$*
	cp $^ $(@D)
	touch $@
