package main

import (
	"context"
	_ "embed"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

const (
	kafkaReplicas = 3
	// kafkaWarmup lets the JVM finish compiling, which on two cores takes a while.
	kafkaWarmup    = 45 * time.Second
	kafkaClusterID = "ZHJpZnRsb2ctYmVuY2gtMQ"
)

//go:embed kafka/server.properties
var kafkaProperties string

//go:embed kafka/sweep
var kafkaSweep string

// sweptSettings begins with none, to measure the others against.
func sweptSettings() []string {
	all := []string{""}
	for line := range strings.Lines(kafkaSweep) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "#") {
			all = append(all, line)
		}
	}
	return all
}

// kafkaJVM are the options of Kafka's own start script, with a heap that does not grow under load.
var kafkaJVM = []string{
	"-server", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20",
	"-XX:InitiatingHeapOccupancyPercent=35", "-XX:+ExplicitGCInvokesConcurrent", "-XX:MaxInlineLevel=15",
}

// runKafka gives the brokers' settings and Java's flags the last word. Clients are the same as Driftlog gets.
func (r *rig) runKafka(ctx context.Context, w bench.Workload, settings string) (*bench.Report, error) {
	w.Warmup = max(w.Warmup, kafkaWarmup)
	logDir, err := r.newLogDir("kafka")
	if err != nil {
		return nil, err
	}
	common, jvm := []string{kafkaProperties}, slices.Clone(kafkaJVM)
	if w.Cluster.TLS {
		if r.security, err = newSecurity(logDir); err != nil {
			return nil, err
		}
		common = append(common, "listener.security.protocol.map=BROKER:SSL,CONTROLLER:SSL",
			"ssl.keystore.type=PEM", "ssl.keystore.location="+r.security.serverFile,
			"ssl.truststore.type=PEM", "ssl.truststore.location="+r.security.caFile)
	}
	for setting := range strings.FieldsSeq(settings) {
		if strings.HasPrefix(setting, "-") {
			jvm = append(jvm, setting)
		} else {
			common = append(common, setting)
		}
	}
	dataDir, err := os.MkdirTemp(r.kafkaDir, "kafka-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dataDir)
	addresses, err := freeAddresses(w.Cluster.Nodes + kafkaReplicas)
	if err != nil {
		return nil, err
	}
	target := bench.Target{Brokers: addresses[kafkaReplicas:], Security: r.security.client}

	var nodes nodeSet
	var starting errgroup.Group
	for id, cores := range r.cores.nodes {
		name := fmt.Sprint("broker-", id)
		node := &localcluster.Process{Name: name, LogPath: filepath.Join(logDir, name+".log")}
		node.CPUs = cores
		nodes = append(nodes, node)
		properties := strings.Join(common, "\n") + brokerProperties(id, target.Brokers[id], addresses[:kafkaReplicas], filepath.Join(dataDir, name))
		starting.Go(func() error { return r.startBroker(ctx, node, properties, jvm) })
	}
	defer nodes.kill()
	if err := starting.Wait(); err != nil {
		return nil, err
	}
	if err := awaitBrokers(ctx, target.Brokers, nodes, target.Security...); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		target.Meters = append(target.Meters, bench.ProcessMeter(node.Pid()))
	}
	return r.measure(ctx, w, target, nodes)
}

// brokerProperties makes the first brokers KRaft controllers too.
func brokerProperties(id int, address string, controllers []string, dataDir string) string {
	roles, listeners := "broker", "BROKER://"+address
	if id < len(controllers) {
		roles, listeners = roles+",controller", listeners+",CONTROLLER://"+controllers[id]
	}
	var voters []string
	for i, controller := range controllers {
		voters = append(voters, fmt.Sprintf("%d@%s", i, controller))
	}
	return fmt.Sprintf("\nnode.id=%d\nprocess.roles=%s\nlisteners=%s\ncontroller.quorum.voters=%s\nlog.dirs=%s\n",
		id, roles, listeners, strings.Join(voters, ","), dataDir)
}

func (r *rig) startBroker(ctx context.Context, node *localcluster.Process, properties string, jvm []string) error {
	file := strings.TrimSuffix(node.LogPath, ".log") + ".properties"
	if err := os.WriteFile(file, []byte(properties), 0o644); err != nil {
		return err
	}
	classPath := filepath.Join(r.kafkaLibs, "*")
	format := exec.CommandContext(ctx, "java", "-cp", classPath, "kafka.tools.StorageTool",
		"format", "--cluster-id", kafkaClusterID, "--config", file)
	if output, err := format.CombinedOutput(); err != nil {
		return fmt.Errorf("formatting %s, which needs Java 17 or later: %w: %s", node.Name, err, output)
	}
	node.Binary, node.Env = "java", os.Environ()
	node.Flags = slices.Concat(jvm, []string{"-cp", classPath, "kafka.Kafka", file})
	return node.Start()
}

func freeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close() // only at the end, so that all differ
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}
