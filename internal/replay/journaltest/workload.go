package journaltest

import (
	_ "embed"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

//go:embed workload.star
var workloadSource string

// Workload keeps a journal busy. Its jobs hold windows, call a shared service,
// send messages between their parts, finish, and are replaced. Slot i uses
// device i mod Devices of provider "a", "b" or "c". Only jobs on "a" call the
// service, and only those on "b" are split into parts and abort on a fault.
type Workload struct {
	// Slots is the number of live jobs, and Devices that of each provider's devices.
	Slots, Devices int
	// Hops is the number of messages that follow each input, and Work the rounds of mixing for each.
	Hops, Work int
	// Churn is the chance in each epoch that one job is finished or cancelled.
	Churn float64

	journal *Journal
	jobs    []model.JobID
}

var providers = []string{"a", "b", "c"}

// Start starts the agents, the service and the jobs, which takes one epoch.
func (w *Workload) Start(j *Journal) error {
	w.journal, w.jobs = j, make([]model.JobID, w.Slots)
	for _, provider := range providers {
		j.StartAgent(provider, reprisev1.Domain_DOMAIN_QUANTUM, w.Devices)
	}
	_, err := j.Submit("lab", workloadSource, &reprisev1.JobSpec{Serves: "calibration", Allow: []string{"*"}, Parts: 4, ArgsJson: `{"serves": true}`})
	for slot := 0; slot < w.Slots && err == nil; slot++ {
		err = w.submit(slot)
	}
	j.Run(1)
	return err
}

func (w *Workload) submit(slot int) (err error) {
	provider := providers[slot%len(providers)]
	spec := &reprisev1.JobSpec{Group: provider, Replaces: uint64(w.jobs[slot])}
	switch provider {
	case "a":
		spec.Links = []string{"calibration"}
	case "b":
		spec.Parts, spec.OnFault = 2, reprisev1.OnFault_ON_FAULT_ABORT+reprisev1.OnFault(slot%2)
	}
	spec.ArgsJson = fmt.Sprintf(`{"serves": false, "device": "%s/%d", "windows": 2, "seconds": 0.04, "linked": %t, "hops": %d, "work": %d}`,
		provider, slot/len(providers)%w.Devices, provider == "a", w.Hops, max(w.Work, 1))
	w.jobs[slot], err = w.journal.Submit(fmt.Sprintf("user%d", slot%5), workloadSource, spec)
	return err
}

// Run adds that many epochs.
func (w *Workload) Run(epochs int) error {
	j := w.journal
	for range epochs {
		j.Send(w.jobs[j.random.IntN(w.Slots)], 0, model.Item{Key: j.random.Uint64() >> 32, Payload: []byte("hello")})
		if job := uint64(w.jobs[j.random.IntN(w.Slots)]); j.random.Float64() < w.Churn {
			control := &journalpb.Control{Kind: &journalpb.Control_Finish{Finish: job}}
			if j.random.IntN(3) == 0 {
				control.Kind = &journalpb.Control_Cancel{Cancel: job}
			}
			j.Control(control)
		}
		for slot, job := range w.jobs {
			if j.Jobs[job].State == reprisev1.JobState_JOB_STATE_RUNNING {
				continue
			}
			if err := w.submit(slot); err != nil {
				return err
			}
		}
		j.Run(1)
	}
	return nil
}

// Crash makes the job in a slot fail with a run-time error that escalates.
func (w *Workload) Crash(slot int) {
	w.journal.Send(w.jobs[slot], 0, model.Item{Flags: model.FlagJSON, Payload: []byte(`"crash"`)})
}
