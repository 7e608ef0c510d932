package web_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// hoverPlot rests the pointer on the first plot, at a share of its width.
func (b browser) hoverPlot(share float64) {
	b.t.Helper()
	b.until(`document.querySelector(".u-over")?.clientWidth > 300`)
	x, y := b.middleOf(".u-over")
	x += (share - 0.5) * evaluate[float64](b, `document.querySelector(".u-over").clientWidth`)
	b.do(chromedp.MouseEvent("mouseMoved", x-1, y), chromedp.MouseEvent("mouseMoved", x, y))
}

func TestAShortRunIsLegibleBesideALongOneAndBothEndAtTheirLastValues(t *testing.T) {
	c := startCluster(t)
	finish(t, c.Client, "long", "def main(args): emit_each('energy', [6.0] * 4999 + [-5.0])")
	finish(t, c.Client, "short", "def main(args): emit_each('energy', [2.0] * 19 + [1.0])")
	b := browse(t, c, "compare?jobs=1,2")
	b.hoverPlot(0.25)
	b.sees("figcaption", "job 2: 2")
	b.shoot("uneven")
	b.hoverPlot(0.7)
	b.sees("figcaption", "job 1: mean 6 · job 2 ends at 1")
	b.hoverPlot(0.999)
	b.until(`document.querySelector("figcaption").textContent == "energyjob 1 ends at -5 · job 2 ends at 1"`)
}

func TestAZoomedPlotDoesNotSayWhereTheRunEnds(t *testing.T) {
	c := startCluster(t)
	job := finish(t, c.Client, "", "def main(args):\n    emit('n', 1)\n    sleep(1)\n    emit('n', 2)\n")
	first := c.Logs(&reprisev1.LogsRequest{Job: job.Id, Kinds: []string{"telemetry"}, Follow: true})[0].Time.AsTime()
	b := browse(t, c, url.QueryEscape(fmt.Sprintf("jobs/%d?from=%d&to=%d", job.Id, job.SubmittedAt.AsTime().UnixMilli()-1, first.UnixMilli()+500)))
	b.sees("figcaption", "1 is the last in this span")
	b.click("button", "Whole job")
	b.sees("figcaption", "ends at 2")
}

func TestAnArraysMembersShowTheirIndexAndAttempt(t *testing.T) {
	c := startCluster(t)
	array, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args): return 1 // args['n']", ItemsJson: `[{"n": 1}, {"n": 1}, {"n": 0}]`, Spec: &reprisev1.JobSpec{Array: &reprisev1.Array{Retries: 2}},
	})
	must(t, err)
	b := browse(t, c, "jobs")
	b.sees("td", "index 0", "index 1", "index 2 · program error", "index 2, attempt 2", "index 2, attempt 3")
	b.visit(fmt.Sprint("jobs/", array.Id+6))
	b.sees("dd", fmt.Sprintf("job %d, index 2, attempt 2", array.Id))
}

func TestAComparisonOutlivesAnUnknownIdAndShowsAScriptsCommandLine(t *testing.T) {
	c := startCluster(t)
	_, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args): emit('n', 1)", Spec: &reprisev1.JobSpec{ArgsJson: `{"script":{"format":3,"main":"fit.py","args":["--rate","2"]}}`},
	})
	must(t, err)
	b := browse(t, c, "compare?jobs=99,1")
	b.sees(".error", "there is no job 99")
	b.sees("td", "fit.py --rate 2")
}

func TestAJobThatCannotBeReadHasNoState(t *testing.T) {
	c := startCluster(t)
	ada := c.Client.As("ada")
	job, err := ada.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args): recv()", Spec: &reprisev1.JobSpec{SharedWith: []string{"grace"}}})
	must(t, err)
	grace, err := client.Call(t.Context(), c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "grace"})
	must(t, err)
	b := openBrowser(t, c.Client.Endpoints()[0])
	b.do(chromedp.SendKeys(chromedp.CSS("input"), grace.Token+kb.Enter))
	b.visit(fmt.Sprint("jobs/", job.Id))
	b.sees(".title", "running")
	_, err = ada.Amend(t.Context(), &reprisev1.AmendJobRequest{Job: job.Id, Unshare: []string{"grace"}})
	must(t, err)
	b.sees(".error", "there is no job")
	b.until(`!document.querySelector(".title .pill")`)
}
