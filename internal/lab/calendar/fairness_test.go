package calendar_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/grid/spans"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/test/knownbug"
	"github.com/reprise-grid/reprise/test/tier"
)

func TestFairness(t *testing.T) {
	tier.Long(t)
	compareRules(t, func(booked, queued figures) map[string]bool {
		noLonger := func(k kind) bool {
			return queued.waits[k].mean() <= booked.waits[k].mean() && queued.waits[k].quantile(0.99) <= booked.waits[k].quantile(0.99)
		}
		return map[string]bool{
			"a busy project gets within 5% of its share":     queued.shareError <= 0.05,
			"a light run waits for two of the hog's turns":   queued.behindQueued.quantile(1) <= 2*time.Minute,
			"and for a minute more of its bookings":          queued.behindAll.quantile(1) <= 3*time.Minute,
			"long windows wait no longer":                    noLonger(long),
			"joint bookings wait no longer":                  noLonger(joint),
			"devices idle no more":                           queued.workedInBacklogs >= booked.workedInBacklogs,
			"bookings miss the targets, so the measures can": booked.shareError > 0.05 && booked.behindAll.quantile(1) > time.Hour,
		}
	})
}

func TestLightUsersWaitATenthAsLongInACrowd(t *testing.T) {
	tier.Long(t)
	knownbug.Fails(t, "missed: a tenth")
	compareRules(t, func(booked, queued figures) map[string]bool {
		return map[string]bool{"a tenth of the p99": 10*queued.waits[light].quantile(0.99) <= booked.waits[light].quantile(0.99)}
	})
}

var beforeTheQueue = rules.All()[2]

// compareRules runs the same requests and faults as bookings under semantics 3, and through the queue. Either can be run alone, for its figures.
func compareRules(t *testing.T, targets func(booked, queued figures) map[string]bool) {
	var booked, queued figures
	ran := t.Run("seasons", func(t *testing.T) {
		t.Run("booked", func(t *testing.T) { booked = measure(t, beforeTheQueue) })
		t.Run("queued", func(t *testing.T) { queued = measure(t, present) })
	})
	if !ran || booked.waits == nil || queued.waits == nil {
		return
	}
	for target, met := range targets(booked, queued) {
		if !met {
			t.Errorf("missed: %s", target)
		}
	}
}

// figures are what a contest came to.
type figures struct {
	// waits are from submission to result. A request that was refused, gave up or is unfinished waits to the season's end.
	waits map[kind]sample
	// behindQueued has, for each light run, how long the hog's queued work had its device while it waited. behindAll adds the hog's bookings.
	behindQueued, behindAll sample
	// shareError is by what part of its share a busy project was off, at worst.
	shareError float64
	// worked follows the demand, since nearly all of it is met in the end. Only a backlog shows what the rules leave idle.
	worked, workedInBacklogs float64
}

func measure(t *testing.T, set rules.Set) figures {
	t.Parallel()
	c := newContest(t, set)
	c.crowd()
	c.run()
	for _, w := range c.windows {
		c.close(w)
	}
	byStart := func(a, b turn) int { return cmp.Compare(a.Start, b.Start) }
	for _, turns := range c.turns {
		slices.SortFunc(turns, byStart)
	}
	f, undone := figures{waits: map[kind]sample{}}, map[kind]int{}
	for _, r := range c.requests {
		slices.SortFunc(r.turns, byStart)
		if r.submitted >= c.end { // The last epoch may be later than that.
			continue
		}
		ended := c.end
		if job := c.Jobs[r.job]; job.GetResult().GetJson() == `"done"` {
			ended = model.Time(job.EndedAt.AsTime().UnixNano())
		} else {
			undone[r.kind]++
			if r.kind == light && !r.named {
				undone[lightAnywhere]++
			}
		}
		f.waits[r.kind] = append(f.waits[r.kind], time.Duration(ended-r.submitted))
		if r.kind == light && !r.named {
			f.waits[lightAnywhere] = append(f.waits[lightAnywhere], time.Duration(ended-r.submitted))
		}
		if r.kind == light && len(r.turns) > 0 {
			ahead := c.ahead(r)
			f.behindQueued, f.behindAll = append(f.behindQueued, ahead[hogQueued]), append(f.behindAll, ahead[hogQueued]+ahead[hogBooked])
		}
	}
	f.worked = c.worked(c.devices, spans.Span{Start: c.end - model.Time(*days)*day, End: c.end})
	f.workedInBacklogs = c.worked(c.quantum, c.backlogs...)
	for _, campaign := range c.campaigns {
		f.shareError = max(f.shareError, shareError(campaign))
	}
	var table strings.Builder
	for _, k := range []kind{light, lightAnywhere, medium, long, joint, busy, hogQueued, hogBooked} {
		fmt.Fprintf(&table, "%-12s %6d requests, %5d without a result: %v\n", k, len(f.waits[k]), undone[k], f.waits[k])
	}
	t.Logf("%s\n%sa light run behind the hog's queued work: %v\nand with its bookings: %v\na busy project is off its share by %.1f%%\ndevices work %.2f%% of the time, and %.2f%% in backlogs",
		c.report(), &table, f.behindQueued, f.behindAll, 100*f.shareError, 100*f.worked, 100*f.workedInBacklogs)
	return f
}

// worked returns the part of some devices' time that was held by jobs with work to do.
func (c *contest) worked(devices []*device, times ...spans.Span) float64 {
	var held, all float64
	for _, d := range devices {
		for _, s := range times {
			all += float64(s.Length())
			for _, t := range c.turns[d] {
				if t.kind != hogBooked {
					held += float64(overlap(t.Span, s))
				}
			}
		}
	}
	return held / all
}

func overlap(a, b spans.Span) model.Time { return max(min(a.End, b.End)-max(a.Start, b.Start), 0) }

func (r *request) heldUntil(end model.Time) (total model.Time) {
	for _, t := range r.turns {
		total += overlap(t.Span, spans.Span{End: end})
	}
	return total
}

// ahead returns who had a request's first device, between its submission and its start.
func (c *contest) ahead(r *request) map[kind]time.Duration {
	waited, turns, total := spans.Span{Start: r.submitted, End: r.turns[0].Start}, c.turns[r.turns[0].device], map[kind]time.Duration{}
	first, _ := slices.BinarySearchFunc(turns, waited.Start, func(t turn, at model.Time) int { return cmp.Compare(t.End, at) })
	for _, t := range turns[first:] {
		if t.Start >= waited.End {
			break
		}
		total[t.kind] += time.Duration(overlap(t.Span, waited))
	}
	return total
}

// shareError compares the busy projects' use with their shares, once half of a campaign's requests have begun.
func shareError(campaign []*request) (worst float64) {
	var starts []model.Time
	for _, r := range campaign {
		if len(r.turns) > 0 {
			starts = append(starts, r.turns[0].Start)
		}
	}
	if slices.Sort(starts); len(starts) <= len(campaign)/2 {
		return math.Inf(1)
	}
	used, total := map[string]float64{}, 0.0
	for _, r := range campaign {
		held := float64(r.heldUntil(starts[len(campaign)/2]))
		used[r.owner], total = used[r.owner]+held, total+held
	}
	for i, share := range busyShares {
		worst = max(worst, math.Abs(used[busyName(i)]/total/(share/sum(busyShares))-1))
	}
	return worst
}

type sample []time.Duration

func (s sample) quantile(q float64) time.Duration {
	slices.Sort(s)
	return s[min(int(q*float64(len(s))), len(s)-1)]
}

func (s sample) mean() (mean time.Duration) {
	for _, d := range s {
		mean += d / time.Duration(len(s))
	}
	return mean
}

func (s sample) String() string {
	shown := []any{s.mean(), s.quantile(0.5), s.quantile(0.9), s.quantile(0.99), s.quantile(1)}
	for i, d := range shown {
		shown[i] = d.(time.Duration).Round(time.Second)
	}
	return fmt.Sprintf("mean %v, median %v, p90 %v, p99 %v, most %v", shown...)
}
