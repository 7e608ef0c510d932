package web_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func TestRunsAreFoundByTheirFieldsAndDrawnOnSharedAxes(t *testing.T) {
	c := startCluster(t)
	const markup = "<b>LiH</b>"
	for rate := 1; rate <= 3; rate++ {
		job, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{
			Source: "def main(args):\n    emit_each('energy', [args['rate'] * 10.0 / n for n in range(1, 21)])\n    return args['rate']\n",
			Spec:   &reprisev1.JobSpec{ArgsJson: fmt.Sprintf(`{"rate": %d}`, rate), Tags: map[string]string{"mol": markup}},
		})
		must(t, err)
		_, err = c.Client.Wait(t.Context(), job.Id)
		must(t, err)
	}
	live := submit(t, c.Client, "live", "def main(args): recv()")
	b := browse(t, c, "jobs")
	b.sees("tr", "mol="+markup)
	b.visit("jobs?text=" + url.QueryEscape("rate > 1"))
	b.sees(".error", `there is no field "rate"`)
	b.visit("jobs?text=" + url.QueryEscape("mol="+markup))
	b.until(`document.querySelectorAll("tbody tr").length == 3`)
	b.visit("jobs?text=" + url.QueryEscape("tags.mol ~ lih and args.rate > 1"))
	b.until(`document.querySelectorAll("tbody tr").length == 2`)
	b.click("a", "Compare these 2")
	b.sees("figcaption", "energyjob 3 ends at 1.5 · job 2 ends at 1")
	b.sees("tr", `mol=`+markup+`{"rate": 3}3`)
	b.shoot("compare")
	b.choose("By seconds since submission")
	b.until(`location.hash.includes("axis=") && document.querySelectorAll("figure canvas").length == 1`)
	b.visit(fmt.Sprint("jobs/", live.Id))
	b.sees("code", fmt.Sprint("reprise cancel ", live.Id))
}

func TestAComparisonGivesTrueEndsAndSaysWhatItLeavesOut(t *testing.T) {
	c := startCluster(t)
	finish(t, c.Client, "falls", "def main(args): emit_each('energy', [6.0] * 699 + [-5.0])")
	finish(t, c.Client, "diverges", "def main(args): emit_each('energy', [0.2, float('nan')])")
	finish(t, c.Client, "wide", "def main(args):\n    for n in range(24): emit('theta%d' % n, n)\n    emit('energy', 1)")
	b := browse(t, c, "compare?jobs=1,2,3")
	b.sees("figcaption", "energyjob 1 ends at -5 · job 2 ends at NaN (1 not finite) · job 3: not plotted")
	b.sees(".empty", "Only job 3's first 24 names are plotted")
}

func TestAJobsPageShowsItsArgumentsAndOnlyCommandsThatWouldWork(t *testing.T) {
	c := startCluster(t)
	const args = `{"script":{"format":"qasm","main":"bell"}}`
	job, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{
		Source: "def main(args): recv()", Spec: &reprisev1.JobSpec{ArgsJson: args, ReadableBy: []string{"grace"}},
	})
	must(t, err)
	grace, err := client.Call(t.Context(), c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "grace"})
	must(t, err)
	b := openBrowser(t, c.Client.Endpoints()[0])
	b.do(chromedp.SendKeys(chromedp.CSS("input"), grace.Token+kb.Enter))
	b.sees("h1", "Jobs")
	b.visit(fmt.Sprint("jobs/", job.Id))
	b.sees("pre", args)
	b.lacks("reprise cancel", "reprise tag", "reprise share", "Incarnations")
}

func TestSigningOutEndsTheKeyInEveryTab(t *testing.T) {
	proxy, address := startProxy(t, startCluster(t).Client)
	b := openBrowser(t, proxy.Link())
	b.sees("h1", "Jobs")
	key := evaluate[string](b, `localStorage.getItem("reprise-token")`)
	other := b.newTab(address + "/#/compare") // This page asks for nothing, so no refusal can sign it out.
	other.sees("h1", "Compare")
	b.front()
	b.click("button", "Sign out")
	b.sees(".sign-in", "Sign in")
	other.front()
	other.sees(".sign-in", "Sign in")
	if status, _ := post(t, address+whoAmI, key, "{}"); status != http.StatusUnauthorized {
		t.Errorf("the old key gets HTTP %d", status)
	}
	b.newTab(proxy.Link()).sees("button", "Sign out")
}
