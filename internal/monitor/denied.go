package monitor

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"driftlog/internal/auth"
)

// WithoutDenied leaves out the series of the groups and topics that an ACL forbids a user to describe.
// It asks for no grant, since Describe on the cluster is all that a scraper needs.
func WithoutDenied(all prometheus.Gatherer, session *auth.Session) prometheus.Gatherer {
	resources := map[string]func(string) auth.Resource{"group": auth.Group, "topic": auth.Topic}
	denied := func(label *dto.LabelPair) bool {
		resource := resources[label.GetName()]
		return resource != nil && session.IsDenied(auth.Describe, resource(label.GetValue()))
	}
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := all.Gather()
		for _, family := range families {
			family.Metric = slices.DeleteFunc(family.Metric, func(m *dto.Metric) bool { return slices.ContainsFunc(m.Label, denied) })
		}
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return len(f.Metric) == 0 }), err
	})
}
