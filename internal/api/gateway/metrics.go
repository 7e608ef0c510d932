package gateway

import (
	"context"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
)

// callMetrics counts the calls that got past the door.
type callMetrics struct {
	calls   *prometheus.CounterVec
	seconds *prometheus.HistogramVec
}

func newCallMetrics() callMetrics {
	return callMetrics{
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "reprise_api_calls_total", Help: "Calls and streams that have ended, by their code.",
		}, []string{"method", "code"}),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "reprise_api_call_seconds", Help: "How long calls other than streams take.",
			Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 5},
		}, []string{"method"}),
	}
}

// Metrics returns the gateway's Prometheus metrics.
func (g *Gateway) Metrics() []prometheus.Collector {
	blocks := func(from string, count func(cached, derived int64) int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "reprise_logs_blocks_total", Help: "Blocks of records read for queries.", ConstLabels: prometheus.Labels{"from": from},
		}, func() float64 { return float64(count(g.records.logs.Counts())) })
	}
	return []prometheus.Collector{
		g.metrics.calls, g.metrics.seconds, toleranceMetrics{g},
		blocks("cache", func(cached, _ int64) int64 { return cached }), blocks("replay", func(_, derived int64) int64 { return derived }),
	}
}

func (m callMetrics) count(procedure string, err error) {
	code := "ok"
	if err != nil {
		code = connect.CodeOf(err).String()
	}
	m.calls.WithLabelValues(path.Base(procedure), code).Inc()
}

func (m callMetrics) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		began := time.Now()
		response, err := next(ctx, req)
		m.seconds.WithLabelValues(path.Base(req.Spec().Procedure)).Observe(time.Since(began).Seconds())
		m.count(req.Spec().Procedure, err)
		return response, err
	}
}

func (m callMetrics) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, conn)
		m.count(conn.Spec().Procedure, err)
		return err
	}
}

func (callMetrics) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
