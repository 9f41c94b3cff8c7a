package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
)

const (
	// levelInterval is the pause between samples. Taking one adds some three seconds, which vary.
	levelInterval = 7 * time.Second
	// allowedRise is from the second quarter of a soak to its last. What grows from nothing at a steady rate rises by 133%.
	allowedRise = 0.1
	// maxLingering is for the cluster's record, the knock, the catalog's checkpoints, and the three objects of each idle lane.
	maxLingering = 16
	// lastingTopic is the first that a soak makes, and the only one that it keeps.
	lastingTopic format.TopicID = 1
)

// A sample has a value for each of levelNames.
type sample map[string]float64

const (
	// foreverLevel counts the few small objects that are kept on purpose, and is not judged.
	foreverLevel = "objects kept for ever"
	// lingeringLevel counts the others that are older than a cycle. Among thousands of young segments, a slow leak shows only here.
	lingeringLevel = "lingering objects"
)

var (
	flatLevels = []string{"resident MiB", "live heap MiB", "heap objects", "goroutines", "descriptors", "objects", "bucket MiB"}
	levelNames = append(slices.Clone(flatLevels), foreverLevel, lingeringLevel)
)

// sampleLevels samples until ctx ends, and prints the medians of each cycle.
func (r *rig) sampleLevels(ctx context.Context) (samples []sample, err error) {
	for _, setting := range r.Environment("soak") {
		name, value, _ := strings.Cut(setting, "=")
		os.Setenv(name, value)
	}
	bucket, err := driver.Open(ctx, r.StoreURL, driver.OpenOptions{S3Endpoint: r.StoreEndpoint})
	if err != nil {
		return nil, err
	}
	r.printf("the elders together, and the bucket: minute, %s", strings.Join(levelNames, ", "))
	for began, printed, cycles := time.Now(), 0, 1; sleep(ctx, levelInterval); {
		s := sample{}
		for _, node := range r.elders() {
			err = errors.Join(err, s.addNode(node))
		}
		if err = errors.Join(err, s.addBucket(context.WithoutCancel(ctx), bucket)); err != nil {
			return samples, err
		}
		if samples = append(samples, s); time.Since(began) >= time.Duration(cycles)*soakCycle {
			line := fmt.Sprintf("%3.0f", time.Since(began).Minutes())
			for _, name := range levelNames {
				line += fmt.Sprintf(" %8.0f", median(samples[printed:], name))
			}
			r.printf("%s", line)
			printed, cycles = len(samples), cycles+1
		}
	}
	return samples, nil
}

// addNode has the node collect its garbage first, since a leak could hide in that.
func (s sample) addNode(node *localcluster.Node) error {
	response, err := http.Get("http://" + node.HTTPAddr + "/debug/pprof/heap?gc=1")
	if err != nil {
		return fmt.Errorf("%s was to live throughout: %w", node.Name, err)
	}
	defer response.Body.Close()
	page := scrape(node)
	s["resident MiB"] += page.sum(residentSeries) / mebibyte
	s["live heap MiB"] += page.sum("go_memstats_heap_alloc_bytes ") / mebibyte
	s["heap objects"] += page.sum("go_memstats_heap_objects")
	s["goroutines"] += page.sum("go_goroutines")
	s["descriptors"] += page.sum("process_open_fds")
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (s sample) addBucket(ctx context.Context, bucket store.Bucket) error {
	for after := ""; ; {
		objects, err := bucket.List(ctx, "", after, store.MaxListKeys)
		if err != nil || len(objects) == 0 {
			s["objects"] -= s[foreverLevel]
			return err
		}
		for _, object := range objects {
			s["objects"]++
			s["bucket MiB"] += float64(object.Size) / mebibyte
			forever := keptForever[strings.SplitAfter(object.Key, "/")[0]]
			// A partition keeps its idle producers for a week, and a soak's fit in one spill. A second would be a leak,
			// and so would one of a topic that is deleted.
			key, _ := format.CutMark(object.Key)
			if p, _, spill := format.ParseSpillKey(key); spill && p.Topic == lastingTopic && path.Dir(object.Key) != path.Dir(after) {
				forever = 1
			}
			if s[foreverLevel] += forever; time.Since(object.Modified) > soakCycle {
				s[lingeringLevel] += 1 - forever
			}
			after = object.Key
		}
	}
}

// keptForever counts an epoch's closing seal with its open record.
var keptForever = map[string]float64{format.CatalogPrefix: 1, format.AuditPrefix: 1, format.IDBlocksPrefix: 1, format.BrokersPrefix: 1, format.EpochsPrefix: 2}

// judgeLevels leaves the first quarter for caches to fill, and for the first producers and groups to expire.
func (r *rig) judgeLevels(samples []sample) (err error) {
	quarter := len(samples) / 4
	if quarter == 0 {
		return errors.New("too short a soak to judge")
	}
	for _, name := range levelNames {
		early, late := median(samples[quarter:2*quarter], name), median(samples[len(samples)-quarter:], name)
		r.printf("%s: %.0f in the second quarter, %.0f in the last", name, early, late)
		if slices.Contains(flatLevels, name) && late > early*(1+allowedRise) {
			err = errors.Join(err, fmt.Errorf("%s did not level off", name))
		}
	}
	worst := slices.MaxFunc(samples, func(a, b sample) int { return cmp.Compare(a[lingeringLevel], b[lingeringLevel]) })
	if r.printf("%s: %.0f at most", lingeringLevel, worst[lingeringLevel]); worst[lingeringLevel] > maxLingering {
		err = errors.Join(err, fmt.Errorf("more than %d objects outlived a cycle", maxLingering))
	}
	return err
}

func median(samples []sample, name string) float64 {
	var values []float64
	for _, s := range samples {
		values = append(values, s[name])
	}
	slices.Sort(values)
	return values[len(values)/2]
}
