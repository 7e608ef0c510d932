package web_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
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
	b.visit("jobs?text=" + url.QueryEscape("tags.mol ~ lih and args.rate > 1"))
	b.until(`document.querySelectorAll("tbody tr").length == 2`)
	b.click("a", "Compare these 2")
	b.sees("figcaption", "energyjob 3: 1.5 · job 2: 1")
	b.sees("tr", `mol=`+markup+`{"rate": 3}3`)
	b.shoot("compare")
	b.choose("By seconds since submission")
	b.until(`location.hash.includes("axis=") && document.querySelectorAll("figure canvas").length == 1`)
	b.visit(fmt.Sprint("jobs/", live.Id))
	b.sees("code", fmt.Sprint("reprise cancel ", live.Id))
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
