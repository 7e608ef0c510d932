package web_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/api/reprisev1/reprisev1connect"
	"github.com/reprise-grid/reprise/client"
)

// hybrid holds a window in each device domain until it is told to end.
const hybrid = `
def hold(device):
    book(device, 600)
    emit("holding", 1)
    recv(kind = "finish")

def main(args):
    spawn(hold, "alpha/q0", domain = "quantum", name = "sampler")
    spawn(hold, "alpha/a0", domain = "analog", name = "annealer")
    for step in range(5):
        emit("energy", -0.25 * step)
        sleep(0.02)
    recv(kind = "finish")
    return {"answer": 42}
`

func TestFollowingAJobThroughAnOutage(t *testing.T) {
	c := startCluster(t, "alpha")
	job := submit(t, c.Client.As("ada"), "hybrid", hybrid)
	submit(t, c.Client.As("grace"), "bystander", "def main(args): recv()")
	proxy, _ := startProxy(t, c.Client)
	b := openBrowser(t, proxy.Link())

	b.click("td a", "hybrid")
	if address := evaluate[string](b, "location.href"); strings.Contains(address, "key=") {
		t.Errorf("the secret is still in %s", address)
	}
	b.sees(".names .section", "Compute", "Quantum", "Analog")
	b.sees(".names", "sampler", "annealer", "alpha/q0", "alpha/a0")
	b.sees("figcaption", "energy5 values · ends at -1")
	b.until(`[...document.querySelectorAll("canvas")].every(c => c.getContext("2d").getImageData(0, 0, c.width, c.height).data.some(v => v))`)

	b.visit("calendar")
	b.sees("main", "2 windows on 3 devices")
	b.click(".names button", "alpha/q0")
	b.sees("dialog tr", fmt.Sprintf("10 min 0 sjob %dgranted", job.Id))

	control(t, c, "alpha", "fail")
	b.click("dialog a", "job")
	b.click(".marker a", "provider outage")
	b.sees(".ladder li", "3Devices down", "2Windows revoked", "1Job told", "0Jobs ended")
	b.click("button", "Processes")
	b.click(".event", "process 1 was told")
	b.sees(".chain li:last-child", "injected by an operator")
	b.click(".chain button", "State")
	b.sees("details", `recv(kind = "finish")`, `device"alpha/q0"`)
	b.visit("faults")
	b.click("td a", "Provider outage")
	b.click("button", "Replay without it")
	b.sees(".verdict.good", "Contained")
	b.sees("tr", "Test 1Every other input", "Test 2Messages between jobs", "In the replay without it")
	b.shoot("without")

	b.visit(fmt.Sprint("jobs/", job.Id))
	b.sees(".title", "running")
	finishLive(t, c.Client, job)
	b.sees(".facts", `{"answer":42}`)
	b.click("button.primary", "Replay")
	b.sees(".verdict.good", "Replay is identical")

	// The keyboard zooms the chart that has the focus, and moves between sections.
	b.sees(".names", "sampler")
	b.do(chromedp.Focus(chromedp.CSS(".stage")), chromedp.KeyEvent("+"))
	b.sees("button", "Whole job")
	b.until(`location.hash.includes("from=")`)
	b.do(chromedp.KeyEvent("gh"))
	b.sees("td", "control", "journal-1", "worker-2")
}

func TestFilteringAndPagingJobs(t *testing.T) {
	c := startCluster(t)
	finish(t, c.Client.As("grace"), "Größe", "def main(args): fail('no')")
	for i := range 51 {
		submit(t, c.Client.As("ada"), fmt.Sprintf("sweep-%02d", i), "def main(args): recv()")
	}
	proxy, _ := startProxy(t, c.Client)
	b := openBrowser(t, proxy.Link())
	rows := func(n int) { b.until(fmt.Sprintf(`document.querySelectorAll("tbody tr").length == %d`, n)) }
	rows(50)
	b.click(".pager a", "Older")
	rows(2)
	b.choose("Live")
	rows(50)
	b.choose("Any state")
	b.do(chromedp.KeyEvent("/"))
	// chromedp types a key's character even if the page has cancelled the key.
	b.until(`document.activeElement.type == "search" && (document.activeElement.select(), true)`)
	b.do(chromedp.KeyEvent("GRÖ"))
	rows(1)
	b.sees("tr", "Größegracefailed")
}

func TestAResearcherSeesOnlyTheirOwn(t *testing.T) {
	c := startCluster(t, "alpha")
	secret := submit(t, c.Client.As("ada"), "ada's secret", hybrid)
	finish(t, c.Client.As("ada"), "ada's failure", "def main(args): fail('private')")
	finish(t, c.Client.As("grace"), "grace's own", "def main(args): return 1")
	grace, err := client.Call(t.Context(), c.Client, client.API.CreateToken, &reprisev1.CreateTokenRequest{User: "grace"})
	must(t, err)
	faults, err := client.Call(t.Context(), c.Client, client.API.ListFaults, &reprisev1.ListFaultsRequest{})
	must(t, err)

	// This is the page on the API port, where a token is typed in.
	b := openBrowser(t, c.Client.Endpoints()[0])
	b.do(chromedp.SendKeys(chromedp.CSS("input"), "wrong"+kb.Enter))
	b.sees(".error", "does not know the token")
	b.do(chromedp.SendKeys(chromedp.CSS("input"), grace.Token+kb.Enter))
	b.sees("td", "grace's own")
	b.lacks("ada")
	b.visit(fmt.Sprint("jobs/", secret.Id))
	b.sees(".error", "there is no job")
	b.lacks("secret", "sampler")
	b.visit("faults")
	b.sees(".empty", "No fault")
	b.visit(fmt.Sprint("faults/", faults.Faults[0].Id))
	b.sees(".empty", "There is no fault")
	b.visit("calendar")
	b.sees("main", "2 windows")
	b.click(".names button", "alpha/q0")
	b.sees("dialog td", "another's")
	b.lacks("job 1")

	_, err = client.Call(t.Context(), c.Client.As("ada"), client.API.Share, &reprisev1.ShareRequest{Job: secret.Id, With: []string{"grace"}})
	must(t, err)
	b.visit(fmt.Sprint("jobs/", secret.Id))
	b.sees(".names", "sampler")

	_, err = client.Call(t.Context(), c.Client, client.API.RevokeToken, &reprisev1.RevokeTokenRequest{Id: grace.Info.Id})
	must(t, err)
	b.sees(".sign-in .error", "revoked")
	b.lacks("secret", "sampler")
}

func TestUsersTextStaysText(t *testing.T) {
	const hostile = `"><img id=injected src=x onerror=window.injected=1><script>window.injected=1</script>&amp;`
	c := startCluster(t)
	job := finish(t, c.Client, hostile, `
TEXT = '`+hostile+`'
def child(text):
    emit(text, 1.5)
    emit("__proto__", 1e308)
    emit("__proto__", -1e308)
    emit("constructor", float("nan"))
    emit_each("narrow", [1.0, 1.0000000000000002])
    emit_each("tiny", [5e-324, 0.0])
    print(text)
    sleep(0.02)
    fail(text)

def main(args):
    spawn(child, TEXT, name = TEXT)
    recv()
`)
	proxy, _ := startProxy(t, c.Client)
	b := openBrowser(t, proxy.Link())
	shown := func(selectors ...string) {
		t.Helper()
		for _, selector := range selectors {
			b.sees(selector, hostile)
		}
		if evaluate[bool](b, `"injected" in window || document.querySelectorAll("script, main img, dialog img").length != 1`) {
			t.Fatal("text became markup")
		}
	}
	shown("td a")
	b.visit(fmt.Sprint("jobs/", job.Id))
	shown("title", "h1", ".error", ".names", "figcaption", ".event")
	b.sees("figcaption", "__proto__2 values", "constructor1 value · 1 not finite", "narrow", "tiny")
	b.click(".event", "emitted "+hostile)
	shown(".chain")
	b.click(".chain button", "State")
	shown("summary", ".variables")
	b.visit("faults")
	b.click("td a", "Program error")
	shown(".facts")

	// Even a slip in the page's own code could not parse text as markup.
	if !evaluate[bool](b, `try { document.body.innerHTML = "<b>"; false } catch { true }`) {
		t.Fatal("the policy allows innerHTML")
	}
}

// The answer here is a stand-in, which can be held halfway.
func TestAReplayShowsItsProgress(t *testing.T) {
	c := startCluster(t)
	job := finish(t, c.Client, "", "def main(args): return 1")
	const procedure = reprisev1connect.RepriseServiceReplayJobProcedure
	seen := make(chan struct{})
	diverge := func(ctx context.Context, _ *connect.Request[reprisev1.ReplayJobRequest], stream *connect.ServerStream[reprisev1.ReplayJobResponse]) error {
		if err := stream.Send(&reprisev1.ReplayJobResponse{EpochsVerified: 3, EpochsTotal: 9}); err != nil {
			return err
		}
		select {
		case <-seen:
		case <-ctx.Done():
		}
		return stream.Send(&reprisev1.ReplayJobResponse{Done: true, Divergences: []*reprisev1.Divergence{{Epoch: 7, Index: 2, Recorded: "up", Replayed: "down"}}})
	}
	proxy, _ := startProxy(t, c.Client, func(proxy http.Handler) http.Handler {
		routes := http.NewServeMux()
		routes.Handle("/", proxy)
		routes.Handle(procedure, connect.NewServerStreamHandler(procedure, diverge))
		return routes
	})
	b := openBrowser(t, proxy.Link())
	b.visit(fmt.Sprint("jobs/", job.Id))
	b.click("button.primary", "Replay")
	b.until(`document.querySelector("progress[value='3'][max='9']")`)
	close(seen)
	b.sees(".verdict.bad", "Replay diverged", "epoch 7, record 2", "Recordedup", "Replayeddown")
}
