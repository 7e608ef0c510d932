package trials

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

// TryUntold plants a loss that no node can see: the cluster's whole folder goes back to before a command.
func (l Loss) TryUntold(ctx context.Context, recorder *trace.Recorder) (err error) {
	r := &lossRun{Loss: l, recorder: recorder}
	defer func() { err = errors.Join(err, r.stop()) }()
	c, err := r.create("cluster")
	if err != nil {
		return err
	}
	folder, earlier := filepath.Join(l.Dir, "cluster"), filepath.Join(l.Dir, "earlier")
	var (
		once   *reprisev1.Job
		before int
	)
	start := func() error { return r.start(ctx, c) }
	for _, step := range []func() error{
		start,
		func() (err error) { once, err = r.submit(ctx, "once"); return err },
		func() error { _, err := r.history().Await(ctx, model.Epoch(once.StartEpoch)); return err },
		r.stop,
		func() error { return os.CopyFS(earlier, os.DirFS(folder)) },
		start,
		func() error { _, err := r.release(ctx, once); before = len(r.device.commands()); return err },
		r.stop,
		func() error { return errors.Join(os.RemoveAll(folder), os.Rename(earlier, folder)) },
		start,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return r.judge(ctx, []*reprisev1.Job{once}, before)
}
