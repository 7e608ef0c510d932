package gateway

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/access"
	"github.com/reprise-grid/reprise/internal/api/web/timeline"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// A search looks at searchedJobs, in steps.
	searchedJobs, searchStep = 20_000, 1000
	calendarDevices          = 100
	devicesAtOnce            = 16
)

// views implements reprisev1connect.ViewServiceHandler, through the gateway's own access checks.
type views struct {
	g *Gateway
	// turns bounds the timelines being read. They are apart from those of replays, which are long.
	turns *semaphore.Weighted
}

func newViews(g *Gateway) views { return views{g, semaphore.NewWeighted(max(2, spareCores()))} }

func containsFold(text, lowerPart string) bool {
	return strings.Contains(strings.ToLower(text), lowerPart)
}

// SearchJobs returns a page of the caller's jobs that match.
func (v views) SearchJobs(ctx context.Context, r *connect.Request[reprisev1.SearchJobsRequest]) (*connect.Response[reprisev1.SearchJobsResponse], error) {
	text, states := strings.ToLower(strings.TrimSpace(r.Msg.Text)), slices.Compact(slices.Sorted(slices.Values(r.Msg.States)))
	matches := func(job *reprisev1.Job) bool {
		return (len(states) == 0 || slices.Contains(states, job.State)) && (text == strconv.FormatUint(job.Id, 10) ||
			containsFold(job.Spec.GetName(), text) || containsFold(job.Owner, text) || containsFold(job.Spec.GetGroup(), text))
	}
	liveOnly := len(states) > 0 && states[len(states)-1] < reprisev1.JobState_JOB_STATE_SUCCEEDED
	limit := page(r.Msg.Limit)
	response := &reprisev1.SearchJobsResponse{Next: r.Msg.Before}
	for seen, step := uint32(0), min(limit+1, searchStep); seen < searchedJobs; seen, step = seen+step, searchStep {
		listed, err := v.g.ListJobs(ctx, connect.NewRequest(&reprisev1.ListJobsRequest{Before: response.Next, Limit: step, LiveOnly: liveOnly}))
		if err != nil {
			return nil, err
		}
		for _, job := range listed.Msg.Jobs {
			if matches(job) {
				if len(response.Jobs) == int(limit) {
					return respond(response, nil)
				}
				response.Jobs = append(response.Jobs, brief(job))
			}
			response.Next = job.Id
		}
		if listed.Msg.NextBefore == 0 {
			response.Next = 0
			break
		}
	}
	return respond(response, nil)
}

// brief leaves out what can be large.
func brief(job *reprisev1.Job) *reprisev1.Job {
	return &reprisev1.Job{
		Id: job.Id, Owner: job.Owner, State: job.State, Reason: job.Reason, ShownState: job.ShownState, WaitingFor: job.WaitingFor, Queue: job.Queue, Faults: job.Faults,
		SubmittedAt: job.SubmittedAt, EndedAt: job.EndedAt, Mismatch: job.Mismatch,
		Spec: &reprisev1.JobSpec{Name: job.Spec.GetName(), Group: job.Spec.GetGroup(), Parts: job.Spec.GetParts()},
	}
}

// GetCalendar returns every window of a page of devices.
func (v views) GetCalendar(ctx context.Context, r *connect.Request[reprisev1.GetCalendarRequest]) (*connect.Response[reprisev1.GetCalendarResponse], error) {
	listed, err := v.g.ListDevices(ctx, connect.NewRequest(&reprisev1.ListDevicesRequest{}))
	if err != nil {
		return nil, err
	}
	now, text := v.g.uplink.Jobs.Now(), strings.ToLower(strings.TrimSpace(r.Msg.Text))
	response := &reprisev1.GetCalendarResponse{Now: timestamppb.New(now)}
	for _, device := range listed.Msg.Devices {
		if !containsFold(device.Name, text) {
			continue
		}
		if response.Total++; response.Total > r.Msg.Offset && len(response.Devices) < calendarDevices {
			response.Devices = append(response.Devices, &reprisev1.DeviceCalendar{Device: device})
		}
	}
	// The grid answers between epochs, so it is asked about one device at a time.
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(devicesAtOnce)
	for _, calendar := range response.Devices {
		asking.Go(func() error {
			request := &reprisev1.ListReservationsRequest{Device: calendar.Device.Name, Limit: MaxPage}
			answer, err := v.g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: request}})
			fillCalendar(calendar, answer.GetReservations(), now)
			return err
		})
	}
	err = asking.Wait()
	response.Cut = slices.ContainsFunc(response.Devices, func(c *reprisev1.DeviceCalendar) bool { return len(c.Starts) == MaxPage })
	return respond(response, err)
}

func fillCalendar(calendar *reprisev1.DeviceCalendar, windows []*reprisev1.Reservation, now time.Time) {
	states := make([]byte, len(windows))
	for i, window := range windows {
		calendar.Starts = append(calendar.Starts, float64(window.Start.AsTime().Sub(now).Milliseconds()))
		calendar.Ends = append(calendar.Ends, float64(window.End.AsTime().Sub(now).Milliseconds()))
		calendar.Jobs = append(calendar.Jobs, window.Job)
		if states[i] = window.State[0]; window.Borrowed && window.State == "granted" {
			states[i] = 'b'
		}
	}
	calendar.States = string(states)
}

// GetTimeline streams ever more complete summaries of a span of a job.
func (v views) GetTimeline(ctx context.Context, r *connect.Request[reprisev1.GetTimelineRequest], stream *connect.ServerStream[reprisev1.GetTimelineResponse]) error {
	job, err := v.g.job(ctx, r.Msg.Job)
	if err != nil {
		return err
	}
	reader := timeline.NewReader(v.g.history, v.g.records.logs, job)
	progress := func() *reprisev1.GetTimelineResponse {
		return &reprisev1.GetTimelineResponse{Timeline: reader.Latest()}
	}
	return runReplay(ctx, v.g, v.turns, stream, progress, func(ctx context.Context) (*reprisev1.GetTimelineResponse, error) {
		summary, err := reader.Summarize(ctx, r.Msg)
		return &reprisev1.GetTimelineResponse{Timeline: summary}, err
	})
}

// ListEvents returns a page of a job's records as sentences.
func (v views) ListEvents(ctx context.Context, r *connect.Request[reprisev1.ListEventsRequest]) (*connect.Response[reprisev1.ListEventsResponse], error) {
	caller := access.CallerOf(ctx)
	if err := v.g.door.hold(caller, openLogs, 1); err != nil {
		return nil, err
	}
	defer v.g.door.release(caller, openLogs, 1)
	job, err := v.g.job(ctx, r.Msg.Job)
	if err != nil {
		return nil, err
	}
	events, err := timeline.NewReader(v.g.history, v.g.records.logs, job).Events(ctx, r.Msg)
	if err != nil {
		return nil, replayError(err)
	}
	return respond(events, nil)
}
