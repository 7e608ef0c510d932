package web_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

func holder(booking string) string {
	return `
def hold():
    ` + booking + `
    emit("holding", 1)
    recv(kind = "finish")

def main(args):
    spawn(hold, domain = "quantum", name = "holder")
    recv(kind = "finish")
`
}

func TestAFaultLeadsToTheMomentAtWhichItReachedAJob(t *testing.T) {
	c := startCluster(t, "alpha")
	early := submit(t, c.Client.As("grace"), "early", holder(`book("alpha/q0", 600)`))
	b := browse(t, c, fmt.Sprint("jobs/", early.Id))
	b.sees("figcaption", "holding")
	late := submit(t, c.Client.As("ada"), "late", holder(`book("alpha/q1", 600, at = now() + 12)`))
	b.visit(fmt.Sprint("jobs/", late.Id))
	b.sees("figcaption", "holding")
	control(t, c, "alpha", "fail")
	b.visit("faults")
	b.click("td a", "Provider outage")
	b.sees(".ladder li", "2Windows revokedso far")

	proxy, _ := startProxy(t, c.Client.As("ada"))
	b = openBrowser(t, proxy.Link()+"&to="+latestFault(t, c))
	b.sees(".ladder li", "2Windows revokedso far; 1 in the jobs listed here", "1Job told")
	b.click("button", "Processes")
	b.sees(".event", "was revoked", "was told")
	b.click("td a", fmt.Sprint("job ", late.Id))
	b.sees(".marker", "met fault")
	b.sees(".event", "was revoked")
	b.until(`location.hash.includes("from=") && location.hash.includes("fault=")`) // so a reload keeps the marker
}

func TestTheWholeOfALiveJobGoesOnGrowing(t *testing.T) {
	c := startCluster(t)
	job := submit(t, c.Client, "counter", "def main(args):\n    while True:\n        emit('n', recv().value)\n")
	send := func(n int) {
		_, err := client.Call(t.Context(), c.Client, client.API.Send, &reprisev1.SendRequest{Session: "s", Messages: []*reprisev1.ClientMessage{
			{Job: job.Id, Seq: uint64(n), Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: fmt.Sprint(n)}}},
		}})
		must(t, err)
	}
	send(1)
	start := job.SubmittedAt.AsTime().UnixMilli()
	b := browse(t, c, "jobs")
	b.visit(fmt.Sprintf("jobs/%d?from=%d&to=%d", job.Id, start+1, start+2))
	b.click("button", "Whole job")
	for n := 2; n <= 3; n++ {
		send(n)
		b.sees("figcaption", fmt.Sprint("ends at ", n))
	}
}

func TestADeepTracebackShowsItsErrorAndItsGap(t *testing.T) {
	c := startCluster(t)
	name := "calibrate_" + strings.Repeat("x", 80)
	job := finish(t, c.Client, "deep", fmt.Sprintf("def %s(n):\n    return %[1]s(n - 1) if n else fail('out of tune')\n\ndef main(args):\n    %[1]s(45)\n", name))
	if !strings.Contains(job.Error, "calls left out: 15\n") {
		t.Errorf("the traceback has no mark:\n%s", job.Error)
	}
	b := browse(t, c, fmt.Sprint("jobs/", job.Id))
	b.sees(".error", "Traceback", "out of tune")
	b.visit(latestFault(t, c))
	b.sees(".ladder li", "1Job endedwhere it began")
	b.visit("jobs/007")
	b.sees("main", "no such page")
}

// replayWithout shows a fault whose counterfactual has that verdict.
func replayWithout(t *testing.T, verdict string) browser {
	c := startCluster(t)
	finish(t, c.Client, "failing", "def main(args): fail('no')")
	proxy, _ := startProxy(t, c.Client, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/WhatIf") {
				next.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/connect+json")
			for i, message := range []string{verdict, "{}"} {
				_, _ = w.Write(append(binary.BigEndian.AppendUint32([]byte{byte(2 * i)}, uint32(len(message))), message...))
			}
		})
	})
	b := openBrowser(t, proxy.Link()+"&to="+latestFault(t, c))
	b.click("button", "Replay without it")
	return b
}

func TestAChangedJobHasOneVerdict(t *testing.T) {
	const job = `{"job": "9", "name": "holder", "excuse": "affected", "state": "JOB_STATE_TERMINATED", "stateWithout": "JOB_STATE_`
	b := replayWithout(t, `{"counterfactual": {"contained": true, "tests": [`+
		`{"test": 1, "changed": [`+job+`TERMINATED"}]}, {"test": 2, "changed": [`+job+`SUCCEEDED"}]}]}}`)
	b.sees("tr", "affectedterminatedsucceeded")
	b.until(`[...document.querySelectorAll("tr")].filter((row) => row.textContent.includes("holder")).length == 1`)
}

func TestABreachIsCalledOne(t *testing.T) {
	b := replayWithout(t, `{"counterfactual": {"tests": [{"test": 1, "compared": 2, "breaches": 1, "changed": [{"job": "9", "name": "bystander"}]}]}}`)
	b.sees(".verdict.bad", "Not contained")
	b.sees("tr", "bystander")
	b.sees(".pill", "breach")
}

func TestAnUntrustedJobIsCalledSo(t *testing.T) {
	proxy, _ := startProxy(t, startCluster(t).Client, func(next http.Handler) http.Handler {
		const job = `{"id": "1", "spec": {"name": "touched"}, "state": "JOB_STATE_REFUSED", "mismatch": {"fault": "9"}}`
		answers := map[string]string{"GetJob": `{"job": ` + job + `}`, "SearchJobs": `{"jobs": [` + job + `]}`}
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if answer, ok := answers[path.Base(r.URL.Path)]; ok {
				w.Header().Set("Content-Type", "application/json")
				_, _ = w.Write([]byte(answer))
				return
			}
			next.ServeHTTP(w, r)
		})
	})
	b := openBrowser(t, proxy.Link())
	b.sees("tbody tr", "untrusted")
	b.click("td a", "touched")
	b.sees(".title", "untrusted")
	b.sees(".card", "its results may be wrong", "#9")
}

func TestABusyJobOpensOnTheRecordsOfItsFault(t *testing.T) { openOnFaults(t, 0) }

func TestSoItDoesIfThoseRecordsLag(t *testing.T) { openOnFaults(t, 2) }

// openOnFaults has so many searches for a fault's first record find none.
func openOnFaults(t *testing.T, inVain int64) {
	c := startCluster(t, "alpha")
	var searches atomic.Int64
	proxy, _ := startProxy(t, c.Client, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if path.Base(r.URL.Path) == "ListEvents" {
				body, _ := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"fault"`)) && searches.Add(1) <= inVain {
					w.Header().Set("Content-Type", "application/json")
					_, _ = w.Write([]byte("{}"))
					return
				}
			}
			next.ServeHTTP(w, r)
		})
	})
	job := submit(t, c.Client, "busy", holder("book('alpha/q0', 600)\n    while True:\n        [emit('n', n) for n in range(50)]\n        sleep(0.1)"))
	b := openBrowser(t, fmt.Sprint(proxy.Link(), "&to=jobs/", job.Id))
	b.sees("button", "Later")
	control(t, c, "alpha", "fail")
	b.visit("faults")
	b.click("td a", "Provider outage")
	b.sees(".ladder li", "revoked")
	b.click("td a", fmt.Sprint("job ", job.Id))
	b.sees(".event", "was revoked")

	job = finish(t, c.Client, "failing", "def main(args): fail('no')")
	b.visit(fmt.Sprint("faults/", job.Faults[0]))
	b.click("td a", fmt.Sprint("job ", job.Id))
	b.sees(".marker", fmt.Sprint("fault ", job.Faults[0]))
}
