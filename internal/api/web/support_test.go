package web_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/api/web"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// patience only bounds a test that is going to fail.
const patience = 30 * time.Second

var screenshots = flag.String("screenshots", "", "a folder in which to save pictures of the page")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, providers ...string) *nodetest.Cluster {
	t.Parallel()
	c := nodetest.New(t, local.Shape{Journals: 1, Lanes: 1, Workers: 2, Providers: providers})
	c.Start(c.Nodes()...)
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		listed, err := client.Call(t.Context(), c.Client, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		if err == nil && len(listed.Devices) == 3*len(providers) {
			return c
		} else if time.Now().After(deadline) {
			t.Fatalf("got %d devices, error %v", len(listed.GetDevices()), err)
		}
	}
}

func submit(t *testing.T, api *client.Client, name, source string) *reprisev1.Job {
	t.Helper()
	job, err := api.Submit(t.Context(), &reprisev1.SubmitRequest{Filename: "job.star", Source: source, Spec: &reprisev1.JobSpec{Name: name}})
	must(t, err)
	return job
}

func finish(t *testing.T, api *client.Client, name, source string) *reprisev1.Job {
	t.Helper()
	job, err := api.Wait(t.Context(), submit(t, api, name, source).Id)
	must(t, err)
	return job
}

func control(t *testing.T, c *nodetest.Cluster, target, action string) {
	t.Helper()
	_, err := client.Call(t.Context(), c.Client, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: target, Action: action})
	must(t, err)
}

// latestFault returns the route of the newest fault that is no lapse.
func latestFault(t *testing.T, c *nodetest.Cluster) string {
	t.Helper()
	listed, err := client.Call(t.Context(), c.Client, client.API.ListFaults, &reprisev1.ListFaultsRequest{})
	must(t, err)
	return fmt.Sprint("faults/", slices.DeleteFunc(listed.Faults, grid.IsLapse)[0].Id)
}

// startProxy serves the page as `reprise web` does. The handler may be wrapped.
func startProxy(t *testing.T, api *client.Client, wrap ...func(http.Handler) http.Handler) (proxy *web.Proxy, url string) {
	server := httptest.NewUnstartedServer(nil)
	proxy = web.NewProxy(api, server.Listener.Addr().(*net.TCPAddr).Port, func() {})
	server.Config.Handler = proxy
	for _, wrap := range wrap {
		server.Config.Handler = wrap(server.Config.Handler)
	}
	server.Start()
	t.Cleanup(server.Close)
	return proxy, server.URL
}

// browser is one tab of a Chromium of its own. An exception or a breach of the page's policy fails its test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T, url string) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1280, 1400),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(patience),
		chromedp.IgnoreCertErrors) // The test cluster's authority is private.
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ = chromedp.NewContext(ctx)
	b := browser{t, ctx}
	watched := make(chan struct{})
	messages := chromedp.Console(ctx)
	go func() {
		defer close(watched)
		for message, err := range messages {
			if err != nil {
				return
			}
			// Refusals by the API are logged too, and tests provoke them.
			if !strings.Contains(message.Text, "Failed to load resource") && !strings.Contains(message.Text, "TrustedHTML") &&
				(message.Type == chromedp.ConsoleException || message.Type == "error") {
				t.Errorf("the console says: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		_ = chromedp.Cancel(ctx) // The process is killed next.
		stop()
		<-watched
	})
	b.do(chromedp.Navigate(url))
	return b
}

// browse opens a view as the operator.
func browse(t *testing.T, c *nodetest.Cluster, route string) browser {
	proxy, _ := startProxy(t, c.Client)
	return openBrowser(t, proxy.Link()+"&to="+route)
}

func (b browser) newTab(url string) browser {
	ctx, stop := chromedp.NewContext(b.ctx)
	b.t.Cleanup(stop)
	tab := browser{b.t, ctx}
	tab.do(chromedp.Navigate(url))
	return tab
}

// front shows a tab, since a hidden one asks for nothing.
func (b browser) front() {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, page.BringToFront, cdp.Empty{})
	must(b.t, err)
}

// arrivesAt waits out a change of origin, during which scripts fail.
func (b browser) arrivesAt(address string) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		at, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("location.href"))
		if strings.HasPrefix(at, address) {
			return
		} else if time.Now().After(deadline) {
			b.t.Fatalf("got to %s, error %v", at, err)
		}
	}
}

func (b browser) middleOf(selector string) (x, y float64) {
	b.t.Helper()
	element := "document.querySelector(" + quote(selector) + ")"
	b.until(element)
	at := evaluate[[]float64](b, `(e => (e.scrollIntoView({block: "nearest"}), (r => [r.x + r.width / 2, r.y + r.height / 2])(e.getBoundingClientRect())))(`+element+")")
	return at[0], at[1]
}

// hover rests the pointer on an element.
func (b browser) hover(selector string) {
	b.t.Helper()
	x, y := b.middleOf(selector)
	b.do(chromedp.MouseEvent("mouseMoved", x-1, y), chromedp.MouseEvent("mouseMoved", x, y))
}

// press clicks with the mouse, which unlike click moves the focus.
func (b browser) press(selector string) {
	b.t.Helper()
	b.do(chromedp.MouseClickXY(b.middleOf(selector)))
}

// shoot saves a picture, if they were asked for.
func (b browser) shoot(name string) {
	b.t.Helper()
	if *screenshots != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600))
	}
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, actions...))
}

func quote(text string) string {
	quoted, _ := json.Marshal(text) // A string always encodes.
	return string(quoted)
}

func evaluate[T any](b browser, script string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	must(b.t, err)
	return value
}

// until waits for a script to be true.
func (b browser) until(script string) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); !evaluate[bool](b, "Boolean(("+script+"))"); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("never true: %s\nThe page says:\n%s", script, b.text("body"))
		}
	}
}

func (b browser) text(selector string) string {
	b.t.Helper()
	return evaluate[string](b, "document.querySelector("+quote(selector)+").textContent")
}

func find(selector, text string) string {
	return "[...document.querySelectorAll(" + quote(selector) + ")].find(e => e.textContent.includes(" + quote(text) + "))"
}

// sees waits for each text to be in some element that matches.
func (b browser) sees(selector string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until(find(selector, text))
	}
}

// lacks waits for the page to have loaded, and checks that none of the texts is in it.
func (b browser) lacks(texts ...string) {
	b.t.Helper()
	b.until(`!document.querySelector("[aria-busy=true]")`)
	for _, text := range texts {
		if page := b.text("html"); strings.Contains(page, text) {
			b.t.Fatalf("the page shows %q:\n%s", text, page)
		}
	}
}

func (b browser) click(selector, text string) {
	b.t.Helper()
	b.until("(e => e && (e.click(), true))(" + find(selector, text) + ")")
}

func (b browser) choose(option string) {
	b.t.Helper()
	b.until(`(e => e && (e.selected = true, e.parentNode.dispatchEvent(new Event("change"))))(` + find("option", option) + ")")
}

// visit returns once the previous view has gone.
func (b browser) visit(route string) {
	b.t.Helper()
	b.until(`document.querySelector("header nav")`)
	evaluate[bool](b, `document.querySelector("main").replaceChildren(), location.hash = `+quote("#/"+route)+`, true`)
}
