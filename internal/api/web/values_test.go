package web_test

import (
	"fmt"
	"os"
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

func TestAJobThatQueuedOpensOnItsWork(t *testing.T) {
	c := startCluster(t, "alpha")
	submit(t, c.Client, "ahead", "def hold(): book('alpha/q0', 4); recv(kind = 'finish')\ndef main(args): spawn(hold, domain = 'quantum'); recv()")
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		booked, err := client.Call(t.Context(), c.Client, client.API.ListReservations, &reprisev1.ListReservationsRequest{})
		if len(booked.GetReservations()) > 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the job ahead has not booked: %v", err)
		}
	}
	job := finish(t, c.Client, "queued", `
def work():
    run(book("alpha/q0", 30), "qubit q; bit c = measure q;")
    emit("n", 1)
    sleep(0.02)
    emit("n", 2)
    send(0, None)

def main(args):
    spawn(work, domain = "quantum")
    recv(kind = "message")
`)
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
