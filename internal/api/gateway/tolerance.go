package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/overview"
)

// A scrape waits leaderWait to learn who leads, and surveyWait in all.
const leaderWait, surveyWait = 100 * time.Millisecond, 3 * time.Second

var (
	survivesDesc = prometheus.NewDesc("reprise_survives_loss", "How many journal nodes, workers or zones the cluster could lose now, whichever they are.", []string{"of"}, nil)
	zoneDesc     = prometheus.NewDesc("reprise_zone_nodes", "The nodes of a zone that are not drained.", []string{"zone", "kind", "state"}, nil)
	causesDesc   = prometheus.NewDesc("reprise_problem_causes", "How many causes the cluster's problems have.", nil, nil)
	warningsDesc = prometheus.NewDesc("reprise_warnings", "How many warnings `reprise cluster` shows.", nil, nil)
)

// toleranceMetrics surveys the cluster at each scrape of the control lane's leader.
type toleranceMetrics struct{ *Gateway }

// Describe sends nothing, as the metrics come and go with the lead.
func (toleranceMetrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (g toleranceMetrics) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyWait)
	defer cancel()
	if !g.leadsControl(ctx) {
		return
	}
	status, _ := g.survey(ctx, true)
	if status.Tolerance == nil {
		return
	}
	gauge := func(desc *prometheus.Desc, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	gauge(survivesDesc, int(status.Tolerance.Journals), "journal")
	gauge(survivesDesc, int(status.Tolerance.Workers), "worker")
	if status.Tolerance.AnyZone {
		gauge(survivesDesc, 1, "zone")
	} else if len(status.Tolerance.Zones) > 0 {
		gauge(survivesDesc, 0, "zone")
	}
	gauge(causesDesc, len(status.Causes))
	gauge(warningsDesc, len(status.Warnings))
	for place, nodes := range overview.Census(status) {
		gauge(zoneDesc, nodes.Ready, place.Zone, place.Role.String(), "ready")
		gauge(zoneDesc, nodes.All-nodes.Ready, place.Zone, place.Role.String(), "not ready")
	}
}

func (g *Gateway) leadsControl(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	topology, self := g.uplink.Topology(), g.node.ID()
	return slices.Contains(topology.Lanes[model.ControlLane].Replicas, uint32(self)) && g.askLane(ctx, model.ControlLane, topology).Leader == self.String()
}
