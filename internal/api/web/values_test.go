package web_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestPlotsShowWhatWasEmitted(t *testing.T) {
	c := startCluster(t)
	job := finish(t, c.Client, "bursts", `
def main(args):
    for i in range(40):
        emit("loop", -0.125 * i)
    emit_each("list", list(range(1234567, 1244567)))
    emit_each("blown", [1.0, 2.0, float("inf")])
    emit("third", 1 / 3)
`)
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	b.sees("figcaption", "loop40 values · ends at -4.875", "list10,000 values · ends at 1244566",
		"blown3 values · 1 not finite · ends at Infinity", "third1 value · ends at ≈ 0.333333")
	b.until(`document.querySelector("[aria-label*='loop, 40 points in order']")`)
	b.shoot("plots")

	const loop = "figure:has([aria-label*='of loop'])"
	b.hover(loop + " .u-over")
	b.until(`/-2.375 at #20|-2.5 at #21/.test(` + find("figcaption", "loop") + `.textContent)`)
	b.click(loop+" button", "Plot by time")
	b.until(`document.querySelector("[aria-label*='loop, 1 point by time']")`)
	b.hover(loop + " .u-over")
	b.sees("figcaption", "40 values from about", "mean -2.4375 (-4.875 to 0)")

	timeline, err := timelineOf(t, c.Client, &reprisev1.GetTimelineRequest{Job: job.Id})
	must(t, err)
	list := timeline.Series[1]
	for i, column := range list.InOrder.Columns {
		first := float64(1234567 + uint64(column)*list.Stride)
		last := min(first+float64(list.Stride-1), 1244566)
		if got := list.InOrder; got.Min[i] != first || got.Max[i] != last || fmt.Sprintf("%.3f", got.Mean[i]) != fmt.Sprintf("%.3f", (first+last)/2) {
			t.Fatalf("column %d of %v", i, list)
		}
	}
}

func TestTheExampleShowsItsEnergyFalling(t *testing.T) {
	c := startCluster(t, "alpha")
	source, err := os.ReadFile("../../../examples/vqe_h2.star")
	must(t, err)
	b := browse(t, c, fmt.Sprint("jobs/", finish(t, c.Client, "vqe", string(source)).Id))
	b.sees("figcaption", "energy21 values · ends at ≈ -1.8")
	b.until(`document.querySelector("[aria-label*='energy, 21 points']")`)
	b.shoot("vqe")
}

// queueBehind runs a job behind a window of so many seconds, and reports whether its life was mostly one quiet wait.
func queueBehind(t *testing.T, api *client.Client, seconds int) (*reprisev1.Job, bool) {
	ahead := submit(t, api, "ahead", fmt.Sprintf("def hold(): book('alpha/q0', %d); recv(kind = 'finish')\ndef main(args): spawn(hold, domain = 'quantum'); recv()", seconds))
	for deadline := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		booked, _ := client.Call(t.Context(), api, client.API.ListReservations, &reprisev1.ListReservationsRequest{})
		if slices.ContainsFunc(booked.GetReservations(), func(r *reprisev1.Reservation) bool { return r.Job == ahead.Id }) {
			break
		}
	}
	job := finish(t, api, "queued", `
def work():
    window = book("alpha/q0", 30)
    booked = now()
    run(window, "qubit q; bit c = measure q;")
    ran = now()
    emit("n", 1)
    sleep(0.02)
    emit("n", 2)
    send(0, {"booked": booked, "opened": window.start, "ran": ran})

def main(args):
    spawn(work, domain = "quantum")
    return recv(kind = "message").value
`)
	var at struct{ Booked, Opened, Ran float64 }
	if err := json.Unmarshal([]byte(job.Result.GetJson()), &at); err != nil {
		t.Fatal(job, err)
	}
	submitted, ended := float64(job.SubmittedAt.AsTime().UnixMicro())/1e6, float64(job.EndedAt.AsTime().UnixMicro())/1e6
	wait := at.Opened - submitted
	t.Logf("booked after %.2f s, opened after %.2f s, ran after %.2f s, ended after %.2f s", at.Booked-submitted, wait, at.Ran-submitted, ended-submitted)
	return job, wait > 2 && at.Booked-submitted < wait/20 && at.Ran > at.Opened-wait/20 && ended-at.Opened < wait/2
}

func TestAJobThatQueuedOpensOnItsWork(t *testing.T) {
	c := startCluster(t, "alpha")
	// A stall can make a job's start or its work a large part of its life, which the page then rightly shows whole. A longer queue outweighs that.
	job, queued := queueBehind(t, c.Client, 4)
	for seconds := 8; !queued; seconds *= 2 {
		if seconds > 64 {
			t.Fatal("no job's life was mostly its wait")
		}
		job, queued = queueBehind(t, c.Client, seconds)
	}
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	b.sees(".tools", "after its wait for a device")
	b.sees("figcaption", "n2 values")
	b.shoot("queued")
	b.click("button", "Whole job")
	b.until(`!` + find("button", "Whole job"))
}

func TestASpanDoesNotVouchForWindowsBeyondWhatItRead(t *testing.T) {
	c := startCluster(t, "alpha")
	job := c.Wait(c.Submit(`
def hold():
    window = book("alpha/q0", 600)
    for _ in range(40):
        emit_each("bulk", [0.5] * 20000)
        sleep(0.001)
    release(window)
    send(0, None)

def main(args):
    spawn(hold, domain = "quantum")
    recv(kind = "message")
    sleep(0.2)
`, nil))
	timeline, err := timelineOf(t, c.Client, &reprisev1.GetTimelineRequest{Job: job.Id, From: job.EndedAt})
	must(t, err)
	if len(timeline.Windows) != 1 || timeline.Windows[0].State != "unread" {
		t.Errorf("got %v", timeline.Windows)
	}
}

func TestNothingOverflowsOnAPhone(t *testing.T) {
	c := startCluster(t, "alpha")
	job := submit(t, c.Client, "a job whose name goes on for much longer than a phone is wide", hybrid)
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	b.do(chromedp.EmulateViewport(390, 1400))
	b.sees(".names", "alpha/q0", "alpha/a0")
	control(t, c, "alpha", "fail")
	b.sees(".marker", "provider outage")
	for _, page := range []struct{ route, shows string }{{"", "records in"}, {"calendar", "3 devices"}, {"jobs", "a job whose"}, {latestFault(t, c), "Scope"}} {
		if page.route != "" {
			b.visit(page.route)
		}
		b.sees("main", page.shows)
		b.lacks()
		b.shoot("phone-" + page.shows[:1])
		if wide := evaluate[string](b, `[...document.querySelectorAll(".card *:not(.scroll *, .axis *, .marker a, figure div *, option)")].filter(e => {
			const [own, card] = [e, e.closest(".card")].map(e => e.getBoundingClientRect())
			return own.width && (own.right > card.right + 1 || own.left < card.left - 1 || card.right > 390)
		}).map(e => e.cloneNode().outerHTML).join()`); wide != "" {
			t.Errorf("%s: outside their cards: %s", page.route, wide)
		}
	}
}
