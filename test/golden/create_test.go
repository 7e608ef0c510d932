package golden

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/history/historytest"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/packs"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
)

// Saves writing the expected output by hand. Off, as it would accept any bug: set it after an intended change, and read the
// difference. Gain not measured, and no journal entry covers it.
var update = flag.Bool("update", false, "record the fixture of the present semantics version on a new cluster")

// TestRecord runs first, by its file's name, so the other tests check what it has recorded.
func TestRecord(t *testing.T) {
	if !*update {
		t.Skip("records a fixture only with -update")
	}
	folder := t.TempDir()
	archive := filepath.Join(folder, archiveFolder)
	c := nodetest.New(t, local.Shape{
		Journals: 1, Lanes: 2, Providers: local.DefaultProviders, CheckpointEvery: 700 * time.Millisecond, Archive: archive,
	})
	c.Start(c.Nodes()...)
	jobs := play(t, c)

	var m manifest
	for _, job := range jobs {
		verdict, err := c.Client.ReplayJob(t.Context(), job.Id, nil)
		must(t, err)
		m.Through = max(m.Through, model.Epoch(job.EndEpoch))
		m.Jobs = append(m.Jobs, savedJob{
			ID: job.Id, Name: job.Spec.Name, State: job.State.String(), Parts: job.Spec.Parts, Lanes: job.Lanes,
			Start: job.StartEpoch, End: job.EndEpoch, Hash: hex.EncodeToString(verdict.Hash),
		})
	}
	faults, err := client.Call(t.Context(), c.Client, client.API.ListFaults, &reprisev1.ListFaultsRequest{})
	must(t, err)
	for _, f := range faults.Faults {
		m.Faults = append(m.Faults, f.Id)
	}
	awaitArchived(t, c, archive, m.Through)
	hashOf := func(epoch model.Epoch) string {
		hashes, err := c.History().Hashes(t.Context(), epoch, epoch)
		must(t, err)
		return hex.EncodeToString(hashes[0][:])
	}
	m.Hash = hashOf(m.Through)
	checkpoints, err := c.History().Checkpoints(t.Context())
	must(t, err)
	for _, epoch := range checkpoints {
		if epoch < m.Through {
			m.Checkpoints = append(m.Checkpoints, savedHash{epoch, hashOf(epoch)})
		}
	}
	c.Stop(c.Nodes()...)

	for _, kept := range []string{wal.Dir, packs.Folder} {
		must(t, os.Rename(filepath.Join(c.DataDir(c.Nodes()[0]), kept), filepath.Join(folder, kept)))
	}
	pack(t, folder, filepath.Join("testdata", current+suffix))
	text, err := json.MarshalIndent(m, "", "  ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join("testdata", current+".json"), append(text, '\n'), 0o644))
}

// play runs a little of everything, and returns the jobs once all have ended.
func play(t *testing.T, c *nodetest.Cluster) (jobs []*reprisev1.Job) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	submit := func(path string, spec *reprisev1.JobSpec) uint64 {
		source, err := os.ReadFile(path)
		must(t, err)
		jobs = append(jobs, c.Submit(string(source), spec))
		return jobs[len(jobs)-1].Id
	}
	start := func(role string, spec *reprisev1.JobSpec) uint64 {
		spec.Name, spec.ArgsJson = role, fmt.Sprintf(`{"role": %q}`, role)
		return submit("testdata/roles.star", spec)
	}
	done := func(_ any, err error) { t.Helper(); must(t, err) }
	control := func(action string) {
		done(client.Call(ctx, c.Client, client.API.ControlDevice, &reprisev1.ControlDeviceRequest{Target: "alpha", Action: action}))
	}
	historytest.Eventually(t, "the devices to register", func() bool {
		list, err := client.Call(ctx, c.Client, client.API.ListDevices, &reprisev1.ListDevicesRequest{})
		return err == nil && len(list.Devices) == 6
	})

	service := start("service", &reprisev1.JobSpec{Parts: 2, Serves: "echo"})
	start("caller", &reprisev1.JobSpec{Links: []string{"echo"}})
	ring := start("ring", &reprisev1.JobSpec{Parts: 3})
	start("maths", &reprisev1.JobSpec{})
	start("thrifty", &reprisev1.JobSpec{Millicores: 1})
	start("idle", &reprisev1.JobSpec{Group: "doomed"})
	start("crasher", &reprisev1.JobSpec{Group: "doomed", OnFault: reprisev1.OnFault_ON_FAULT_ABORT_OWNER})
	survivor := start("holder", &reprisev1.JobSpec{})
	victim := start("holder", &reprisev1.JobSpec{OnFault: reprisev1.OnFault_ON_FAULT_ABORT})
	submit("../../examples/vqe_h2.star", &reprisev1.JobSpec{Name: "vqe", ArgsJson: `{"iterations": 4}`})
	submit("../../examples/maxcut.star", &reprisev1.JobSpec{Name: "maxcut", ArgsJson: `{"rounds": 2}`})

	session, err := c.Client.OpenSession(ctx, func(*reprisev1.Reply) {})
	must(t, err)
	defer session.Close()
	chat := func() {
		for i := range 6 {
			payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: `{"θ": 0.1}`}}
			must(t, session.Send(ctx, client.Message{Job: service, Part: uint32(i % 2), Tag: int64(i), WantReply: true, Payload: payload}))
			time.Sleep(100 * time.Millisecond)
		}
	}
	chat()
	control("fail")
	done(c.Client.Wait(ctx, victim))
	heir := start("holder", &reprisev1.JobSpec{Replaces: victim})
	chat()
	control("restore")
	chat()
	chat() // so that the jobs outlast three checkpoints
	done(c.Client.Finish(ctx, ring))
	for _, job := range []uint64{service, survivor, heir} {
		done(c.Client.Cancel(ctx, job))
	}
	chat()
	for i, job := range jobs {
		jobs[i], err = c.Client.Wait(ctx, job.Id)
		must(t, err)
		t.Log(job.Spec.Name, jobs[i].State, jobs[i].EndEpoch, jobs[i].Error)
	}
	return jobs
}

// awaitArchived closes segments, by taking checkpoints, until the archive alone reaches an epoch.
func awaitArchived(t *testing.T, c *nodetest.Cluster, location string, epoch model.Epoch) {
	historytest.Eventually(t, "the archive to catch up", func() bool {
		_, err := client.Call(t.Context(), c.Client, client.API.Checkpoint, &reprisev1.CheckpointRequest{})
		must(t, err)
		time.Sleep(time.Second)
		archived, err := keeper.OpenArchive(t.Context(), location, t.TempDir())
		if err != nil {
			return false
		}
		defer archived.Close()
		return archived.End >= epoch
	})
}
