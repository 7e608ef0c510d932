package web_test

import (
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
)

func TestADeadWorkerRunsNothingAndRecordsWaitForIt(t *testing.T) {
	c := startCluster(t)
	b := browse(t, c, "cluster")
	const row = `[...document.querySelectorAll("tr")].find((row) => row.textContent.startsWith("worker-1"))?.textContent`
	b.until(row + `.includes("copies")`)
	c.Stop(model.NodeOf(model.Worker, 1))
	b.until(`/down.*nothing/.test(` + row + `)`)
	b.until(row + `.includes("served lane 1, and its copies in lane 1 have yet to be replaced")`)
	b.sees(".verdict.bad li li", "worker-1 served lane 1")
	b.sees("main", "some jobs already wait for a second copy")

	b.visit(fmt.Sprint("jobs/", submit(t, c.Client, "alone", "def main(args): emit('energy', 1)").Id))
	b.sees(".verdict.warn", "Records and replay wait", "a second worker")
	c.Start(model.NodeOf(model.Worker, 1))
	b.sees("main", "emitted energy")
	b.until(`!document.querySelector(".verdict.warn")`)
}

func TestAFaultStaysOverWhenItsDevicesFailAgain(t *testing.T) {
	c := startCluster(t, "alpha")
	finish(t, c.Client, "waits for the devices", "def main(args): book('alpha/q0', 1)")
	_, err := client.Call(t.Context(), c.Client, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: "alpha", Action: "fail", ForMs: 600_000})
	must(t, err)
	b := browse(t, c, "cluster")
	b.sees(".verdict.bad", "3 of 3 devices down")
	b.visit(latestFault(t, c))
	b.sees(".facts", "3 of 3 devices down", "expected back at")
	control(t, c, "alpha", "restore")
	b.sees(".facts", "over: every device is up after")
	control(t, c, "alpha", "fail")
	b.sees(".facts", "over after", "a later fault keeps 3 devices down")
	b.until(`!document.querySelector(".facts .pill.bad")`)
}

func TestAJobSaysWhichServiceItWaitsFor(t *testing.T) {
	c := startCluster(t)
	start := func(body string, spec *reprisev1.JobSpec) uint64 {
		job, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args): " + body + ", recv(kind = 'finish')", Spec: spec})
		must(t, err)
		return job.Id
	}
	cancel := func(job uint64) {
		_, err := client.Call(t.Context(), c.Client, client.API.Cancel, &reprisev1.CancelRequest{Job: job})
		must(t, err)
	}
	start("reply(recv().origin, 1)", &reprisev1.JobSpec{Serves: "echo"})
	decoder, fitter := start("0", &reprisev1.JobSpec{Serves: "decoder"}), start("0", &reprisev1.JobSpec{Serves: "fitter"})
	job := start("call('echo', 1), request('fitter', 1), call('decoder', 1)", &reprisev1.JobSpec{Links: []string{"decoder", "echo", "fitter"}})
	b := browse(t, c, "jobs")
	b.sees(".jobs", "waits for an answer from decoder and fitter")
	cancel(decoder)
	b.visit(fmt.Sprint("jobs/", job))
	b.sees(".facts", "an answer from fitter")
	cancel(fitter)
	b.until(`!document.querySelector(".facts").textContent.includes("an answer")`)
	b.sees(".title", "running")
}

func TestAStudysPagesLeadToEachOther(t *testing.T) {
	c := startCluster(t)
	array, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args): recv()", ItemsJson: "[{}, {}]"})
	must(t, err)
	fit, err := c.Client.Submit(t.Context(), &reprisev1.SubmitRequest{Source: "def main(args): pass", Spec: &reprisev1.JobSpec{After: []uint64{array.Id}, AfterAny: true}})
	must(t, err)
	b := browse(t, c, fmt.Sprint("jobs/", array.Id))
	b.sees(".facts", "2 running, 0 succeeded")
	b.sees("main", "Its members have the records")
	b.visit(fmt.Sprint("jobs/", fit.Id))
	b.sees("main", "has not started")
	b.until(fmt.Sprintf(`!!document.querySelector('.facts a[href$="jobs/%d"]')`, array.Id))
	_, err = c.Client.Cancel(t.Context(), array.Id)
	must(t, err)
	b.sees("main", "Timeline")
}
