// Package clients runs other people's Kafka clients as child processes, all behind one contract, so that
// a test or a fault run can treat them alike. README.md has the contract, and drivers/ the programs.
//
// It works only inside a checkout of the repository, and fetches the clients into .cache/clients there.
// Elsewhere, DRIFTLOG_CLIENTS must name a copy of that folder.
package clients

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

// Settings are a client's own, by Java's names unless the client has others.
type Settings map[string]string

// A Client is one Kafka client library, and what it is able to do.
type Client struct {
	Name       string
	Idempotent bool
	Codecs     []string // values of "compression.type"
	// Cooperative makes a consumer rebalance cooperatively. It is nil if the driver cannot.
	Cooperative Settings
	// Static says that the driver takes "group.instance.id".
	Static bool
	// Recommended are the settings for a producer that test/chaos/README.md explains, if it has any.
	Recommended Settings

	folder  string                    // of its installation, which is also a target of drivers/Makefile
	command func(dir string) []string // given that folder's path
}

var allCodecs = []string{"gzip", "snappy", "lz4", "zstd"}

// The clients that Driftlog's figures are published for.
var (
	Java       = java("4.4.0")
	Librdkafka = Client{
		Name: "confluent-kafka", Idempotent: true, Codecs: allCodecs, Static: true,
		Cooperative: Settings{"partition.assignment.strategy": "cooperative-sticky"},
		folder:      "python", command: python("drive_confluent_kafka.py"),
		Recommended: Settings{
			"linger.ms":                               "400",
			"socket.timeout.ms":                       "1000",
			"socket.connection.setup.timeout.ms":      "1000",
			"topic.metadata.refresh.interval.ms":      "250",
			"topic.metadata.refresh.fast.interval.ms": "50",
			"retry.backoff.ms":                        "50",
			"retry.backoff.max.ms":                    "200",
			"reconnect.backoff.max.ms":                "500",
		},
	}
	FranzGo = Client{
		Name: "franz-go", Idempotent: true, Codecs: allCodecs, Static: true, Cooperative: Settings{},
		folder: "go", command: golang("franz-go"),
	}
)

// oldSarama is the last release under Shopify's name. It runs without idempotence, as is its default: with that, any retry can fail an assertion of its own.
const oldSarama = "sarama-1.38.1"

// All returns every client that has a driver. Of the main ones it has the newest release, and the oldest that is still widely run.
func All() []Client {
	oldest := java("2.0.1")
	oldest.Codecs, oldest.Cooperative, oldest.Static = []string{"gzip", "snappy", "lz4"}, nil, false
	return []Client{
		Java, Librdkafka, FranzGo, java("3.9.2"), java("2.8.2"), oldest, Librdkafka.release("2.0.2"), FranzGo.release("1.18.1"),
		{Name: oldSarama, Codecs: oldest.Codecs, folder: oldSarama, command: golang("sarama")},
		{Name: "sarama", Idempotent: true, Codecs: allCodecs, folder: "go", command: golang("sarama")},
		{Name: "kafka-go", Codecs: allCodecs, folder: "go", command: golang("kafka-go")},
		{Name: "kafka-python", Idempotent: true, Codecs: allCodecs, folder: "python", command: python("drive_kafka_python.py")},
		{Name: "aiokafka", Idempotent: true, Codecs: allCodecs, folder: "python", command: python("drive_aiokafka.py")},
		{Name: "kafkajs", Idempotent: true, Codecs: []string{"gzip"}, folder: "node", command: node},
	}
}

// release returns an old release of the client, which has a target of its own in drivers/Makefile.
func (c Client) release(version string) Client {
	c.Name += "-" + version
	c.folder = c.Name
	return c
}

// is reports whether the client is any release of a library.
func (c Client) is(library string) bool {
	return c.Name == library || strings.HasPrefix(c.Name, library+"-")
}

func java(version string) Client {
	return Client{
		Name: "java-" + version, Idempotent: true, Codecs: allCodecs, Static: true,
		Cooperative: Settings{"partition.assignment.strategy": "org.apache.kafka.clients.consumer.CooperativeStickyAssignor"},
		folder:      "java-" + version, command: func(dir string) []string { return jvm(dir, "Driver") },
		Recommended: Settings{
			"request.timeout.ms":                     "1000",
			"socket.connection.setup.timeout.ms":     "1000",
			"socket.connection.setup.timeout.max.ms": "1000",
			"retry.backoff.ms":                       "50",
			"retry.backoff.max.ms":                   "200",
			"reconnect.backoff.max.ms":               "500",
		},
	}
}

// jvm keeps Java small, since many run at once, and keeps the JVM's own warnings out of the program's output.
// Two JVMs that start together can cause one, over the files of their performance data.
func jvm(dir, mainClass string) []string {
	return []string{
		"java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xlog:disable", "-Xlog:all=warning:stderr",
		"-Dorg.slf4j.simpleLogger.showDateTime=true", "-classpath", dir + ":" + dir + "/*", mainClass,
	}
}

func python(script string) func(string) []string {
	return func(dir string) []string { return []string{dir + "/bin/python", dir + "/" + script} }
}

func golang(library string) func(string) []string {
	return func(dir string) []string { return []string{dir + "/driver", library} }
}

func node(dir string) []string { return []string{"node", dir + "/driver.js"} }

// Install fetches the client and builds its driver, unless that is done. Starting a driver does
// the same, so this is for callers that want the wait behind them.
func (c Client) Install() error {
	_, err := install(c.folder)
	return err
}

// Folder installs the client, and returns where its jars or its Python are.
func (c Client) Folder() (string, error) { return install(c.folder) }

// KafkaTool returns a command that runs one of Apache Kafka's own tools, such as "TopicCommand".
func KafkaTool(ctx context.Context, class string, args ...string) (*exec.Cmd, error) {
	dir, err := install("tools-4.4.0")
	if err != nil {
		return nil, err
	}
	command := append(jvm(dir, "org.apache.kafka.tools."+class), args...)
	return exec.CommandContext(ctx, command[0], command[1:]...), nil
}

// installations holds a func() (string, error) for each folder, which runs once.
var installations sync.Map

func install(folder string) (string, error) { return Make("test/clients/drivers", folder) }

// Make brings a folder of .cache/clients up to date by the Makefile in a folder of the repository, and returns its path.
func Make(source, folder string) (string, error) {
	if copied := os.Getenv("DRIFTLOG_CLIENTS"); copied != "" {
		return filepath.Join(copied, folder), nil
	}
	once, _ := installations.LoadOrStore(folder, sync.OnceValues(func() (string, error) {
		root, err := repositoryRoot()
		if err != nil {
			return "", err
		}
		out := filepath.Join(root, ".cache", "clients")
		dir := filepath.Join(out, folder)
		if err := os.MkdirAll(out, 0o755); err != nil {
			return "", err
		}
		// Fault runs and tests may be installing the same client at once.
		build := exec.Command("flock", dir+".lock", "make", "--silent", "OUT="+out, filepath.Join(dir, "ready"))
		build.Dir = filepath.Join(root, source)
		if output, err := build.CombinedOutput(); err != nil {
			return "", fmt.Errorf("install %s: %w\n%s", folder, err, output)
		}
		return dir, nil
	}))
	return once.(func() (string, error))()
}

func repositoryRoot() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	if err == nil {
		_, err = os.Stat(filepath.Join(root, "test", "clients", "drivers"))
	}
	if err != nil {
		return "", fmt.Errorf("other people's clients can be run only inside a checkout of Driftlog: %w", err)
	}
	return root, nil
}
