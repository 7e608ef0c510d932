package records_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/cluster"
	"github.com/reprise-grid/reprise/internal/history/records"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// endless is a history in which no job ends. Like a node's own catalog, it answers whatever the context says.
type endless struct {
	*cluster.Source
	late atomic.Int64
}

func (s *endless) Catalog(ctx context.Context, _ *journalpb.Query, _ model.Epoch) (*journalpb.Answer, error) {
	if ctx.Err() != nil {
		s.late.Add(1)
	}
	return new(journalpb.Answer), nil
}

// tampered is a history whose cache and digests pass through a test's hands.
type tampered struct {
	*cluster.Source
	block  func(model.CellDigest, []byte) []byte
	digest func(*model.CellDigest)
	read   atomic.Int64
}

func (s *tampered) Blocks(ctx context.Context, digests []model.CellDigest, maxBytes int) ([][]byte, error) {
	blocks, err := s.Source.Blocks(ctx, digests, maxBytes)
	for i := range blocks {
		if s.read.Add(int64(len(blocks[i]))); s.block != nil {
			blocks[i] = s.block(digests[i], blocks[i])
		}
	}
	return blocks, err
}

func (s *tampered) CellDigests(ctx context.Context, cell model.CellID, from, through model.Epoch, yield func([]model.CellDigest) error) error {
	return s.Source.CellDigests(ctx, cell, from, through, func(digests []model.CellDigest) error {
		for i := range digests {
			if s.digest != nil {
				s.digest(&digests[i])
			}
		}
		return yield(digests)
	})
}

// collect runs a query, and checks the order of what it sends.
func collect(t *testing.T, service *records.Service, job *reprisev1.Job, request *reprisev1.LogsRequest) (blocks []*reprisev1.Block, err error) {
	var through uint64
	err = service.Stream(t.Context(), records.Query{Request: request, Job: job}, func(response *reprisev1.LogsResponse) error {
		for _, b := range response.Blocks {
			if b.Epoch <= through {
				t.Errorf("a block of epoch %d came after epoch %d was said to be whole", b.Epoch, through)
			}
			if last := len(blocks) - 1; last >= 0 &&
				slices.Compare([]uint64{blocks[last].Epoch, blocks[last].Job, uint64(blocks[last].Part)}, []uint64{b.Epoch, b.Job, uint64(b.Part)}) >= 0 {
				t.Errorf("%v came after %v", b, blocks[last])
			}
			blocks = append(blocks, b)
		}
		through = response.ThroughEpoch
		return nil
	})
	return blocks, err
}

func mustCollect(t *testing.T, service *records.Service, job *reprisev1.Job, request *reprisev1.LogsRequest) []*reprisev1.Block {
	t.Helper()
	blocks, err := collect(t, service, job, request)
	if err != nil {
		t.Fatal(err)
	}
	return blocks
}

func wantSame(t *testing.T, got, want []*reprisev1.Block) {
	t.Helper()
	if len(want) == 0 || !slices.EqualFunc(got, want, func(a, b *reprisev1.Block) bool { return proto.Equal(a, b) }) {
		t.Fatalf("got %d blocks that differ from the %d wanted", len(got), len(want))
	}
}

func wantCounting(t *testing.T, blocks []*reprisev1.Block, count int) {
	t.Helper()
	var numbers []int64
	for _, b := range blocks {
		for _, r := range b.Records {
			numbers = append(numbers, r.GetTelemetry().GetInts()...)
		}
	}
	for i, n := range numbers {
		if n != int64(i) {
			t.Fatalf("record %d is %d", i, n)
		}
	}
	if len(numbers) != count {
		t.Fatalf("got %d records, want %d", len(numbers), count)
	}
}

const hot = `
def main(args):
    for i in range(args["rounds"]):
        emit_each("n", word.counter(10000, i * 10000))
        sleep(0.01)
`

func TestLogs(t *testing.T) {
	c := nodetest.New(t, local.Shape{CheckpointEvery: 300 * time.Millisecond})
	c.Start(c.Nodes()...)
	source := c.History()
	spec := &reprisev1.JobSpec{Parts: 5, ArgsJson: `{"hops": 40}`}
	other, running := c.Submit(nodetest.Relay, spec), c.Submit(nodetest.Relay, spec)
	followed := mustCollect(t, records.New(source), running, &reprisev1.LogsRequest{Follow: true})
	job := c.Wait(running)
	last := max(job.EndEpoch, c.Wait(other).EndEpoch)
	whole := &reprisev1.LogsRequest{ThroughEpoch: last}
	want, wantGrid := mustCollect(t, records.New(source), job, whole), mustCollect(t, records.New(source), nil, whole)

	t.Run("parts are merged in order", func(t *testing.T) { wantCounting(t, want, 40) })
	t.Run("a sound cache is used", func(t *testing.T) {
		service := records.New(source)
		wantSame(t, mustCollect(t, service, job, whole), want)
		if cached, _ := service.Counts(); cached == 0 {
			t.Fatal("every block was derived")
		}
	})
	t.Run("follow ends with the job", func(t *testing.T) { wantSame(t, followed, want) })
	t.Run("the API sends the same", func(t *testing.T) {
		wantSame(t, c.Logs(&reprisev1.LogsRequest{Job: job.Id, ThroughEpoch: last}), want)
	})
	t.Run("the grid's logs hold each job's and its own", func(t *testing.T) {
		only := func(job uint64) []*reprisev1.Block {
			return slices.DeleteFunc(slices.Clone(wantGrid), func(b *reprisev1.Block) bool { return b.Job != job })
		}
		wantSame(t, only(job.Id), want)
		wantCounting(t, only(other.Id), 40)
		wantSame(t, mustCollect(t, records.New(source), nil, &reprisev1.LogsRequest{ThroughEpoch: last, GridOnly: true}), only(0))
	})
	t.Run("kinds and ranges", func(t *testing.T) {
		service := records.New(source)
		telemetry := mustCollect(t, service, job, &reprisev1.LogsRequest{Kinds: []string{"telemetry"}})
		if wantCounting(t, telemetry, 40); len(telemetry) != 40 || len(telemetry[0].Records) != 1 {
			t.Fatalf("got other kinds too: %v", telemetry)
		}
		from := want[len(want)/2].Epoch
		wantSame(t, mustCollect(t, service, job, &reprisev1.LogsRequest{FromEpoch: from, ThroughEpoch: last}),
			slices.DeleteFunc(slices.Clone(want), func(b *reprisev1.Block) bool { return b.Epoch < from }))
		for _, bad := range []*reprisev1.LogsRequest{{Kinds: []string{"telemetri"}}, {FromEpoch: 9, ThroughEpoch: 8}} {
			if _, err := collect(t, service, job, bad); !errors.Is(err, records.ErrBadQuery) {
				t.Errorf("%v: got %v", bad, err)
			}
		}
	})

	for name, block := range map[string]func(model.CellDigest, []byte) []byte{
		"an empty cache": func(model.CellDigest, []byte) []byte { return nil },
		"a cache with gaps": func(d model.CellDigest, block []byte) []byte {
			return block[:len(block)*min(int(d.Epoch/7%3), 1)]
		},
		"a cache with planted blocks": func(d model.CellDigest, block []byte) []byte {
			if d.Digest[0]%4 == 0 {
				return bytes.Repeat(block, 2)
			}
			return block
		},
	} {
		t.Run(name+" changes nothing", func(t *testing.T) {
			service := records.New(&tampered{Source: source, block: block})
			wantSame(t, mustCollect(t, service, job, whole), want)
			wantSame(t, mustCollect(t, service, nil, whole), wantGrid)
			if _, derived := service.Counts(); derived == 0 {
				t.Fatal("nothing was derived")
			}
		})
	}

	t.Run("a tail without a cache keeps up with a job that has no inputs", func(t *testing.T) {
		ticking := c.Submit("def main(args):\n    while not recv(timeout = 0.02):\n        emit('tick', 1)", nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		service, keptUp := records.New(&tampered{Source: source, block: func(model.CellDigest, []byte) []byte { return nil }}), errors.New("kept up")
		err := service.Stream(ctx, records.Query{Job: ticking, Request: &reprisev1.LogsRequest{Follow: true}}, func(response *reprisev1.LogsResponse) error {
			if len(response.Blocks) > 0 && response.ThroughEpoch > ticking.StartEpoch+100 {
				return keptUp
			}
			return nil
		})
		if _, finishing := c.Client.Finish(t.Context(), ticking.Id); !errors.Is(err, keptUp) || finishing != nil {
			t.Fatal(err, finishing)
		}
	})
	t.Run("a tail that leaves a running job stops asking about it", func(t *testing.T) {
		waiting := c.Submit("def main(args):\n    emit('up', 1)\n    recv()", nil)
		catalog, left := &endless{Source: source}, errors.New("left")
		err := records.New(catalog).Stream(t.Context(), records.Query{Job: waiting, Request: &reprisev1.LogsRequest{Follow: true}},
			func(*reprisev1.LogsResponse) error { return left })
		time.Sleep(100 * time.Millisecond)
		if _, finishing := c.Client.Finish(t.Context(), waiting.Id); !errors.Is(err, left) || finishing != nil || catalog.late.Load() > 1 {
			t.Fatalf("%v, %v; %d questions came afterwards", err, finishing, catalog.late.Load())
		}
	})
	t.Run("a block that cannot be matched ends the query after an exact prefix", func(t *testing.T) {
		bad := want[len(want)/2]
		service := records.New(&tampered{Source: source, digest: func(d *model.CellDigest) {
			if uint64(d.Epoch) == bad.Epoch && d.Cell.Part() == int(bad.Part) {
				d.Digest = sha256.Sum256(d.Digest[:])
			}
		}})
		got, err := collect(t, service, job, whole)
		if wantSame(t, got, want[:len(want)/2]); !errors.Is(err, records.ErrDiverged) {
			t.Fatalf("got %v", err)
		}
	})

	t.Run("a rejection after the job's end is listed", func(t *testing.T) {
		session, err := c.Client.OpenSession(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		if err := session.Send(t.Context(), client.Message{Job: job.Id, Tag: 77}); err != nil {
			t.Fatal(err)
		}
		found := errors.New("found")
		query := records.Query{Job: job, Request: &reprisev1.LogsRequest{Kinds: []string{"rejection"}, ThroughEpoch: job.EndEpoch + 3000}}
		err = records.New(source).Stream(t.Context(), query, func(response *reprisev1.LogsResponse) error {
			if slices.ContainsFunc(response.Blocks, func(b *reprisev1.Block) bool { return b.Records[0].GetRejection().GetTag() == 77 }) {
				return found
			}
			return nil
		})
		if !errors.Is(err, found) {
			t.Fatal(err)
		}
	})

	t.Run("a reader that stops holds little and delays nobody", func(t *testing.T) {
		const rounds = 100
		busy := c.Wait(c.Submit(hot, &reprisev1.JobSpec{ArgsJson: `{"rounds": 100}`}))
		watched := &tampered{Source: source}
		service, stop := records.New(watched), errors.New("stop")
		err := service.Stream(t.Context(), records.Query{Job: busy, Request: &reprisev1.LogsRequest{}}, func(*reprisev1.LogsResponse) error {
			if read := watched.read.Load(); read > 3<<20 {
				t.Errorf("%d of 8 MB were read ahead", read)
			}
			wantCounting(t, mustCollect(t, service, busy, &reprisev1.LogsRequest{}), rounds*10000)
			return stop
		})
		if !errors.Is(err, stop) {
			t.Fatal(err)
		}
	})

	t.Run("large blocks come in pieces, cached or derived", func(t *testing.T) {
		const rounds = 250 // in one step, which fills its first epoch
		busy := c.Wait(c.Submit(strings.Replace(hot, "sleep(0.01)", "pass", 1), &reprisev1.JobSpec{ArgsJson: `{"rounds": 250}`}))
		service := records.New(source)
		var blocks []*reprisev1.Block
		err := service.Stream(t.Context(), records.Query{Job: busy, Request: &reprisev1.LogsRequest{}, Binary: true}, func(response *reprisev1.LogsResponse) error {
			encoded, decoded := model.Marshal(response), new(reprisev1.LogsResponse)
			if len(encoded) > 1<<20 {
				t.Errorf("a response of %d bytes", len(encoded))
			}
			err := proto.Unmarshal(encoded, decoded)
			blocks = append(blocks, decoded.Blocks...)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		wantCounting(t, blocks, rounds*10000)
		if cached, derived := service.Counts(); cached == 0 || derived == 0 {
			t.Errorf("%d blocks were cached and %d derived", cached, derived)
		}
	})

	t.Run("wiped workers change nothing", func(t *testing.T) {
		workers := slices.DeleteFunc(c.Nodes(), func(id model.NodeID) bool { return id.Role() != model.Worker })
		c.Stop(workers...)
		for _, id := range workers {
			if err := os.RemoveAll(c.DataDir(id)); err != nil {
				t.Fatal(err)
			}
		}
		c.Start(workers...)
		service := records.New(source)
		wantSame(t, mustCollect(t, service, job, whole), want)
		if _, derived := service.Counts(); derived == 0 {
			t.Fatal("nothing was derived")
		}
	})
}
