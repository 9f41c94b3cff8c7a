# Fetches each application's libraries and builds it, beside the clients in .cache/clients at the root of the repository.
# The tests run this; each target leaves a file named "ready" once it is complete.

OUT ?= $(abspath ../../../.cache/clients)

# The clients' Makefile takes the same lock: Maven's local repository is not safe to fill from several processes.
define build-java
	rm -rf $(@D) && mkdir -p $(@D)
	flock $(OUT)/maven.lock mvn --batch-mode --quiet --file java/pom.xml dependency:copy-dependencies -DoutputDirectory=$(@D) $(1)
	javac -nowarn -proc:none -classpath '$(@D)/*' -d $(@D) $(filter %.java,$^)
endef

$(OUT)/app-streams/ready: java/pom.xml java/Streams.java
	$(call build-java,--activate-profiles streams)
	touch $@

$(OUT)/app-flink/ready: java/pom.xml java/Flink.java
	$(call build-java,--activate-profiles flink)
	touch $@

$(OUT)/app-spring/ready: java/pom.xml java/Spring.java
	$(call build-java,--activate-profiles spring)
	touch $@

$(OUT)/app-connect/ready: java/pom.xml java/FileSource.java java/FileSink.java
	$(call build-java,--activate-profiles connect)
	mkdir -p $(@D)/META-INF/services
	echo FileSource >$(@D)/META-INF/services/org.apache.kafka.connect.source.SourceConnector
	echo FileSink >$(@D)/META-INF/services/org.apache.kafka.connect.sink.SinkConnector
	touch $@

$(OUT)/app-java-%/ready: java/pom.xml java/Loop.java
	$(call build-java,--activate-profiles client -Dkafka.version=$*)
	touch $@

# The brokers that "make bench-kafka" runs, as a source for "driftlog import".
$(OUT)/app-kafka/ready: ../../benchmark/kafka/pom.xml
	rm -rf $(@D) && mkdir -p $(@D)
	flock $(OUT)/maven.lock mvn --batch-mode --quiet --file $< dependency:copy-dependencies -DoutputDirectory=$(@D)
	touch $@

$(OUT)/app-librdkafka-%/ready: python/loop.py
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check confluent-kafka==$*
	cp $< $(@D)/app.py
	touch $@

$(OUT)/app-quix/ready: python/quix.py python/quix-requirements.txt
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement python/quix-requirements.txt
	cp $< $(@D)/app.py
	touch $@

$(OUT)/app-tables/ready: python/tables.py
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check duckdb==2.0.1 pyarrow==27.0.0
	cp $< $(@D)/app.py
	touch $@

$(OUT)/app-franz-go/ready: franz/main.go ../../../go.mod
	go build -o $(@D)/app ./franz
	touch $@
