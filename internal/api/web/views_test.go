package web_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
)

// whileUnavailable repeats a call that a node refuses because a busy machine has held it up, as clients are told to.
func whileUnavailable[T any](call func() (T, error)) (T, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if answer, err := call(); connect.CodeOf(err) != connect.CodeUnavailable || time.Now().After(deadline) {
			return answer, err
		}
	}
}

func viewsOf(api *client.Client) reprisev1connect.ViewServiceClient {
	retries := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			return whileUnavailable(func() (connect.AnyResponse, error) { return next(ctx, request) })
		}
	})
	return reprisev1connect.NewViewServiceClient(api.HTTP(), api.Endpoints()[0], connect.WithInterceptors(retries))
}

func timelineOf(t *testing.T, api *client.Client, request *reprisev1.GetTimelineRequest) (*reprisev1.Timeline, error) {
	return whileUnavailable(func() (last *reprisev1.Timeline, err error) {
		stream, err := viewsOf(api).GetTimeline(t.Context(), connect.NewRequest(request))
		must(t, err)
		defer stream.Close()
		for stream.Receive() {
			last = stream.Msg().Timeline
		}
		return last, stream.Err()
	})
}

func sum(counts []uint32) (total int) {
	for _, n := range counts {
		total += int(n)
	}
	return total
}

// crowd has, in each of its parts, 300 workers that share a name, and 40 processes with names and telemetry of their own.
const crowd = `
def work():
    for _ in range(3):
        emit_each("load", [recv().value, 10])

def main(args):
    workers = [spawn(work, domain = "quantum", name = "worker") for _ in range(300)]
    for i in range(40):
        spawn(lambda i: (sleep(0.3), emit("own%d" % i, i)), i, domain = "analog", name = "named%d" % i)
    for round in range(3):
        sleep(0.05)
        for worker in workers:
            send(worker, -round)
    sleep(0.4)
`

func TestSummariesAgreeWithTheLogs(t *testing.T) {
	c := startCluster(t)
	job := c.Wait(c.Submit(crowd, &reprisev1.JobSpec{Parts: 2}))
	var deliveries []string
	var lastRound *timestamppb.Timestamp
	for _, block := range c.Logs(&reprisev1.LogsRequest{Job: job.Id}) {
		for index, record := range block.Records {
			if record.GetDelivery() != nil {
				deliveries, lastRound = append(deliveries, fmt.Sprint(block.Epoch, block.Part, index)), block.Time
			}
		}
	}
	if len(deliveries) != 1800 {
		t.Fatalf("the logs hold %d deliveries", len(deliveries))
	}

	t.Run("the whole job", func(t *testing.T) {
		timeline, err := timelineOf(t, c.Client, &reprisev1.GetTimelineRequest{Job: job.Id})
		must(t, err)
		processes := 0
		for _, track := range timeline.Tracks {
			processes += int(track.Processes)
			if track.Name == "worker" && (track.Processes != 600 || track.GetDomain() != reprisev1.Domain_DOMAIN_QUANTUM ||
				sum(track.Deliveries) != 1800 || sum(track.Telemetry) != 3600 || track.End == nil) {
				t.Errorf("got %v", track)
			}
		}
		if processes != 2*341 || len(timeline.Tracks) > 43 || len(timeline.Series) != 24 || !timeline.MoreSeries {
			t.Errorf("got %d processes in %d tracks, and %d series", processes, len(timeline.Tracks), len(timeline.Series))
		}
		load := timeline.Series[0]
		if load.Name != "load" || load.Count != 3600 || slices.Min(load.Min) != -2 || slices.Max(load.Max) != 10 || fmt.Sprintf("%.6f", load.Mean[0]) != "5.000000" {
			t.Errorf("got %v", load)
		}
	})

	t.Run("one process in a later span", func(t *testing.T) {
		timeline, err := timelineOf(t, c.Client, &reprisev1.GetTimelineRequest{Job: job.Id, From: lastRound, Process: new(uint64(1<<32 | 200))})
		must(t, err)
		if len(timeline.Tracks) != 1 || timeline.Tracks[0].Name != "worker" || sum(timeline.Tracks[0].Deliveries) != 1 || timeline.Series[0].Count != 2 {
			t.Errorf("got %v", timeline)
		}
	})

	t.Run("pages of events", func(t *testing.T) {
		var listed []string
		for request := (&reprisev1.ListEventsRequest{Job: job.Id, Kinds: []string{"delivery"}, Limit: 77}); ; {
			page, err := viewsOf(c.Client).ListEvents(t.Context(), connect.NewRequest(request))
			must(t, err)
			for _, event := range page.Msg.Events {
				listed = append(listed, fmt.Sprint(event.Place.Epoch, event.Place.Part, event.Place.Index))
			}
			if request.Start = page.Msg.Next; request.Start == nil {
				break
			}
		}
		if !slices.Equal(listed, deliveries) {
			t.Errorf("got %d places that differ from the logs' %d", len(listed), len(deliveries))
		}
	})

	t.Run("spans outside the job", func(t *testing.T) {
		early, late := &timestamppb.Timestamp{}, &timestamppb.Timestamp{Seconds: 1 << 37}
		for _, request := range []*reprisev1.GetTimelineRequest{{Job: job.Id, To: early}, {Job: job.Id, From: late}} {
			if timeline, err := timelineOf(t, c.Client, request); err != nil || timeline.Records != 0 {
				t.Errorf("%v: got %d records, error %v", request, timeline.GetRecords(), err)
			}
		}
		if _, err := timelineOf(t, c.Client, &reprisev1.GetTimelineRequest{Job: job.Id, From: late, To: early}); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("a backward span: got %v", err)
		}
	})

	t.Run("another researcher", func(t *testing.T) {
		grace := c.Client.As("grace")
		_, timelineErr := timelineOf(t, grace, &reprisev1.GetTimelineRequest{Job: job.Id})
		_, eventsErr := viewsOf(grace).ListEvents(t.Context(), connect.NewRequest(&reprisev1.ListEventsRequest{Job: job.Id}))
		found, err := viewsOf(grace).SearchJobs(t.Context(), connect.NewRequest(&reprisev1.SearchJobsRequest{Text: fmt.Sprint(job.Id)}))
		must(t, err)
		if connect.CodeOf(timelineErr) != connect.CodeNotFound || connect.CodeOf(eventsErr) != connect.CodeNotFound || len(found.Msg.Jobs) != 0 {
			t.Errorf("got %v, %v and %v", timelineErr, eventsErr, found.Msg)
		}
	})
}
