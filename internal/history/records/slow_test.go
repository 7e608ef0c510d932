package records_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

func TestASlowReaderIsChargedForItsWholeBlocks(t *testing.T) {
	c := nodetest.New(t, local.Shape{})
	c.Start(c.Nodes()...)
	job := c.Wait(c.Submit("def main(args):\n    for i in range(250):\n        emit_each('trace', floats(1000))\n", &reprisev1.JobSpec{}))
	for _, raw := range []bool{false, true} {
		charges, releases, most := make(chan int, 1000), 0, 0
		// It reads on once it has been charged, or if it never is.
		read := func(bytes int) error {
			if bytes > 100_000 && most == 0 {
				select {
				case most = <-charges:
				case <-time.After(20 * time.Second):
					most = -1
				}
			}
			return nil
		}
		query := records.Query{Request: &reprisev1.LogsRequest{ThroughEpoch: job.EndEpoch}, Job: job, Charge: func(bytes int) func() {
			charges <- bytes
			return func() { releases++ }
		}}
		if raw {
			query.Raw = func(_ model.CellDigest, block []byte) error { return read(len(block)) }
		}
		if err := records.New(c.History()).Stream(t.Context(), query, func(response *reprisev1.LogsResponse) error { return read(proto.Size(response)) }); err != nil {
			t.Fatal(err)
		}
		if most < 2_000_000 || releases != 1+len(charges) {
			t.Errorf("raw %v: it is charged %d bytes, and %d of %d charges are released", raw, most, releases, 1+len(charges))
		}
	}
}
