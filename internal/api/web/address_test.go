package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestALinkSurvivesSigningIn(t *testing.T) {
	c := startCluster(t)
	route := fmt.Sprint("/#/jobs/", finish(t, c.Client, "wanted", "def main(args): return 1").Id)
	own, address := startProxy(t, c.Client)
	b := openBrowser(t, address+route)
	b.sees(".sign-in", "reprise web")
	b.shoot("sign-in")
	b.newTab(own.Link()).sees("h1", "wanted")
	b.front()
	b.sees("h1", "wanted")

	_, anothers := startProxy(t, c.Client)
	b.do(chromedp.Navigate(anothers+route), chromedp.SendKeys(chromedp.CSS(".sign-in input"), own.Link()+kb.Enter))
	b.arrivesAt(address + route)
	b.sees("h1", "wanted")
}

func TestTheAddressKeepsFilters(t *testing.T) {
	c := startCluster(t)
	job := finish(t, c.Client, "broken", "def inner(): return 1 // 0\ndef main(args): emit('n', 1); inner()")
	b := openBrowser(t, c.Client.Endpoints()[0])
	b.do(chromedp.SendKeys(chromedp.CSS("input"), c.Client.Config().Token+kb.Enter))
	b.sees("td", "broken")
	b.choose("Succeeded")
	b.do(chromedp.Reload())
	b.sees(".empty", "No job here matches")

	b.visit(fmt.Sprint("jobs/", job.Id))
	b.choose("telemetry")
	b.do(chromedp.Reload())
	b.sees("option:checked", "telemetry")

	for _, route := range []string{"jobs?before=x", "faults?before=-1", "jobs/99999999999999999999", "jobs/1?process=x"} {
		b.visit(route)
		b.sees(".empty", "There is no such page")
	}
	b.visit("faults")
	b.sees("td", "division by zero")
	b.lacks("Traceback")
}
