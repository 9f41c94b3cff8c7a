package traffic

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestSeriesAreBoundedAndNoByteIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewPedanticRegistry()
		_, users := New(registry)
		users.Of(Others).Produced.Add(1)
		users.Of("not UTF-8: \xff").Produced.Add(1)
		for i := range 998 {
			users.Of(fmt.Sprint("\"\n", i)).Produced.Add(1)
		}
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		series, sum := 0, 0.0
		for _, family := range families {
			for _, metric := range family.Metric {
				series, sum = max(series, len(family.Metric)), sum+metric.Counter.GetValue()
			}
		}
		if series != MaxUsers+1 || sum != 1000 {
			t.Errorf("%d series add up to %v", series, sum)
		}
	})
}

func TestALoudNewcomerTakesTheQuietestsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topics, _ := New(nil)
		for i := range MaxTopics {
			topics.Of(fmt.Sprint(i)).Consumed.Add(int64(1000 + i))
		}
		topics.Of("loud").Produced.Add(1500)
		time.Sleep(reviewInterval)
		if topics.Of("loud") == &topics.others || topics.Of("0") != &topics.others || topics.Of("1") == &topics.others {
			t.Error("it has not")
		}
	})
}
