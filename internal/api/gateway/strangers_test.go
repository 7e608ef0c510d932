package gateway

import (
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/journal/producer"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/pki"
)

type offerer struct{ *producer.Producer }

func (o offerer) Receive(from actor.Addr, msg any) {
	if request, ok := msg.(*producer.Request); ok {
		o.Offer(request)
	} else {
		o.Producer.Receive(from, msg)
	}
}

func TestAnotherProvidersAgentWritesNothingIntoAJobsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job := submit(t, c.operator, "def main(args):\n    book('quantum', 60, wait=False)\n    recv(kind='finish')\n")
	stranger := actor.Addr{Node: model.NodeOf(model.Agent, 2), Port: actor.PortMain}
	mesh, _ := c.startNode(pki.Identity{Node: stranger.Node, Provider: "beta"}, nil)
	mesh.Spawn(actor.PortMain, func(env actor.Env) actor.Actor { return offerer{producer.New(env, c.topology)} })
	in := model.Input{
		Kind: model.KindResults, Cell: model.CellOf(model.JobID(job.Id), 0, int(job.Lanes)), Source: model.SourceOf(stranger.Node, 1),
		Seq: 1, Epoch: model.Epoch(job.StartEpoch), Body: append((&model.Item{Reservation: 1, Tag: 7}).Append(nil), "malformed"...),
	}
	refuse := func(when string) {
		done := make(chan error, 1)
		eventually(t, "the results to be refused "+when, func() bool {
			mesh.Post(stranger, &producer.Request{
				Lane: in.Cell.Lane(), Inputs: in.Append(nil), Wanted: func() bool { return true }, Done: func(_ model.Epoch, err error) { done <- err },
			})
			err := <-done
			if err == nil {
				t.Fatalf("the results were saved %s", when)
			}
			return strings.Contains(err.Error(), "never had a window")
		})
	}
	refuse("while the job runs")
	finished(t, c.operator, job.Id)
	refuse("after its end")
	logs := &reprisev1.LogsRequest{Job: job.Id, Kinds: []string{"rejection"}, Follow: true}
	err := c.operator.Logs(t.Context(), logs, func(r *reprisev1.LogsResponse) error {
		for _, block := range r.Blocks {
			t.Errorf("the log has %v", block.Records)
		}
		return nil
	})
	if verdict := must(c.operator.ReplayJob(t.Context(), job.Id, nil)); err != nil || len(verdict.Divergences) > 0 {
		t.Errorf("%v, %v", verdict, err)
	}
}
