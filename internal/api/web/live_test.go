package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func finishLive(t *testing.T, api *client.Client, job *reprisev1.Job) {
	_, err := client.Call(t.Context(), api, client.API.Finish, &reprisev1.FinishRequest{Job: job.Id})
	must(t, err)
}

func TestViewsFollowAnOutage(t *testing.T) {
	c := startCluster(t, "alpha")
	submit(t, c.Client, "holder", hybrid)
	b := browse(t, c, "calendar")
	b.sees("main", "2 windows")
	b.shoot("calendar")
	b.press(`.names button[value="alpha/q0"]`)
	b.sees("dialog td", "granted")
	control(t, c, "alpha", "fail")
	b.sees("dialog", "20 qubits, down")
	b.until(`!` + find("dialog td", "granted"))
	b.sees("dialog td", "revoked") // its place is kept for its holder
	b.sees(".names .pill", "down")
	b.click("dialog button", "Close")
	b.until(`document.activeElement.value == "alpha/q0"`)

	b.press(`[title="Zoom out"]`)
	control(t, c, "alpha", "restore")
	b.until(`!document.querySelector(".names .pill")`)

	b.visit("cluster")
	b.sees(".verdict.good", "Healthy")
	control(t, c, "alpha", "fail")
	b.sees(".verdict.bad", "alpha has 3 of 3 devices down")
	b.shoot("cluster")

	fault := latestFault(t, c)
	b.visit(fault)
	b.sees(".facts", "3 of 3 devices down")
	b.choose("Joined (0)")
	late := submit(t, c.Client, "latecomer", `
def hold():
    sleep(4)
    book("alpha/q1", 60)
    recv()

def main(args):
    spawn(hold, domain = "quantum")
    recv()
`)
	b.sees("option:checked", "Joined (1)")
	b.sees("td", "latecomer")
	control(t, c, "alpha", "restore")
	b.sees(".facts", "over: every device is up")
	b.shoot("fault")
	b.click("td a", fmt.Sprint("job ", late.Id))
	b.until(`location.hash.includes("from=")`)
	b.sees(".marker", "met fault")
	b.sees(".event", strings.Replace(fault, "s/", " ", 1))
	b.shoot("joined")
}

func TestRecordsKeepComingAfterAClick(t *testing.T) {
	c := startCluster(t)
	job := submit(t, c.Client, "", "def main(args):\n    emit('before', 1)\n    recv(kind = 'finish')\n    emit('after', 2)\n    recv()")
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	b.sees(".event", "emitted before")
	b.do(chromedp.Focus(chromedp.CSS(".event")))
	// Selected text holds its own panel still, and says so.
	b.until(`getSelection().selectAllChildren(document.querySelector(".facts dd")), true`)
	b.until(`document.querySelectorAll(".paused").length == 1`)
	finishLive(t, c.Client, job)
	b.sees(".event", "emitted after")
	b.sees("figcaption", "after")
	b.until(`document.activeElement.matches(".event")`)
}

func TestPagesRecoverFromARestart(t *testing.T) {
	c := startCluster(t, "alpha")
	job := submit(t, c.Client, "patient", hybrid)
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	b.sees(".names", "sampler", "alpha/q0")
	b.sees(".event", "emitted energy")
	c.Stop(c.Nodes()...)
	b.until(`document.querySelectorAll(".error").length == 3`)

	others := map[string]browser{}
	for _, route := range []string{"cluster", fmt.Sprint("jobs/", job.Id), "calendar"} {
		others[route] = b.newTab(evaluate[string](b, "location.origin") + "/#/" + route)
		others[route].sees(".error", "no journal node answers")
	}
	c.Start(c.Nodes()...)
	others["job"] = b
	for route, tab := range others {
		tab.front()
		tab.sees(".user", "operator")
		tab.until(`!document.querySelector(".error")`)
		tab.sees("main", map[string]string{"clu": "worker-2", "job": "emitted energy", "cal": "3 devices"}[route[:3]])
	}
}

func TestTheListOfJobsKeepsItsPlace(t *testing.T) {
	c := startCluster(t)
	var last *reprisev1.Job
	for i := range 40 {
		last = submit(t, c.Client, fmt.Sprintf("sweep-%02d", i), "def main(args): recv(kind = 'finish')")
	}
	b := browse(t, c, "jobs")
	b.do(chromedp.EmulateViewport(1100, 600))
	b.choose("Live")
	b.until(`location.hash.includes("Live") && !document.querySelector("[aria-busy=true]")`)
	const columns = `[...document.querySelectorAll("th")].map(e => e.offsetLeft).join()`
	before := evaluate[string](b, columns)

	b.hover("tbody tr")
	submit(t, c.Client.As(strings.Repeat("w", 30)), strings.Repeat("W", 100), "def main(args): recv()")
	finishLive(t, c.Client, last)
	b.sees("tbody tr:first-child", "sweep-39operatorsucceeded")
	b.hover("h1")
	b.sees("tbody tr:first-child", "WWWW")
	b.shoot("jobs")
	if after := evaluate[string](b, columns); after != before || evaluate[bool](b, `(e => e.scrollWidth > e.clientWidth)(document.querySelector(".scroll"))`) {
		t.Errorf("the columns went from %s to %s, or out of sight", before, after)
	}

	for _, back := range []string{"history.back()", find(".title a", "Jobs") + ".click()"} {
		b.until(`scrollTo(0, 700), true`)
		b.click("td a", "sweep-15")
		b.sees("h1", "sweep-15")
		b.until(back + ", true")
		b.until(`scrollY == 700 && document.querySelector("select").value == "Live"`)
	}
}
