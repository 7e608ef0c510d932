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
	calendarDevices = 100
	devicesAtOnce   = 16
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
	if err := firstInvalid(atMost("the length of states", len(r.Msg.States), maxNames), atMost("the size of text", len(r.Msg.Text), largeRequest)); err != nil {
		return nil, err
	}
	request := &reprisev1.ListJobsRequest{Before: r.Msg.Before, Limit: min(page(r.Msg.Limit), MaxPage-1) + 1, LiveOnly: len(r.Msg.States) > 0}
	request.Where = conditionsOf(strings.TrimSpace(r.Msg.Text))
	var states []string
	for _, state := range slices.Compact(slices.Sorted(slices.Values(r.Msg.States))) {
		states = append(states, "state = "+strings.ToLower(strings.TrimPrefix(state.String(), "JOB_STATE_")))
		request.LiveOnly = request.LiveOnly && state < reprisev1.JobState_JOB_STATE_SUCCEEDED
	}
	if states != nil {
		request.Where = append(request.Where, strings.Join(states, " or "))
	}
	listed, err := v.g.ListJobs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	jobs, response := listed.Msg.Jobs, &reprisev1.SearchJobsResponse{Next: listed.Msg.NextBefore}
	if len(jobs) == int(request.Limit) { // The last only shows that there is another page.
		jobs = jobs[:len(jobs)-1]
		response.Next = jobs[len(jobs)-1].Id
	}
	for _, job := range jobs {
		response.Jobs = append(response.Jobs, brief(job))
	}
	return respond(response, nil)
}

// brief leaves out what can be large.
func brief(job *reprisev1.Job) *reprisev1.Job {
	return &reprisev1.Job{
		Id: job.Id, Owner: job.Owner, State: job.State, Reason: job.Reason, ShownState: job.ShownState, WaitingFor: job.WaitingFor, Queue: job.Queue, Faults: job.Faults,
		SubmittedAt: job.SubmittedAt, EndedAt: job.EndedAt, Mismatch: job.Mismatch, Expired: job.Expired, Unconfirmed: job.Unconfirmed,
		Parent: job.Parent, Index: job.Index,
		Spec: &reprisev1.JobSpec{Name: job.Spec.GetName(), Group: job.Spec.GetGroup(), Parts: job.Spec.GetParts(), Tags: job.Spec.GetTags(), Array: job.Spec.GetArray()},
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
	var held *journalpb.Answer
	if job, _ := strconv.ParseUint(text, 10, 64); job != 0 {
		request := &reprisev1.ListReservationsRequest{Job: job, Limit: MaxPage}
		if held, err = v.g.query(ctx, &journalpb.Query{Kind: &journalpb.Query_Reservations{Reservations: request}}); err != nil {
			return nil, err
		}
	}
	booked := map[string]bool{}
	for _, window := range held.GetReservations() {
		booked[window.Device] = true
	}
	for _, device := range listed.Msg.Devices {
		if !containsFold(device.Name, text) && !booked[device.Name] {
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
	job, err := unlessExpired(v.g.job(ctx, r.Msg.Job))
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
	job, err := unlessExpired(v.g.job(ctx, r.Msg.Job))
	if err != nil {
		return nil, err
	}
	events, err := timeline.NewReader(v.g.history, v.g.records.logs, job).Events(ctx, r.Msg)
	if err != nil {
		return nil, replayError(err)
	}
	return respond(events, nil)
}
