package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/history/keeper"
	"github.com/reprise-grid/reprise/internal/journal/identity"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// A node's next log is built beside the old one. The plan is saved once that is whole, and its file's name says how far the log is installed.
const (
	staging   = "restoring"
	stagedLog = staging + "/" + wal.Dir
	// gaveUp is there if the old log has entries that the new one lacks.
	gaveUp = staging + "/gave-up"
	// seeding is there once a restore has begun to write indexes, which are of no use without its log.
	seeding = staging + "/seeding"

	readyPlan   = staging + "/ready"
	clearedPlan = staging + "/cleared"
	lastPlan    = "last-plan"
)

// stage has build write the next log, and report whether the old one has entries that it lacks.
func stage(files disk.FS, plan *historypb.RecoveryPlan, build func(*wal.Log) (lost bool, _ error)) error {
	log, err := wal.Open(disk.Sub(files, staging), wal.Options{})
	if err != nil {
		return err
	}
	lost, err := build(log)
	if err = errors.Join(err, log.Close(), syncIfMade(files, stagedLog)); err == nil && lost {
		err = disk.WriteFile(files, gaveUp, nil)
	}
	if err != nil {
		return err
	}
	return disk.WriteChecked(files, readyPlan, model.Marshal(plan))
}

func readPlan(files disk.FS, name string) (*historypb.RecoveryPlan, error) {
	data, err := disk.ReadChecked(files, name)
	if err != nil {
		return nil, err
	}
	plan := new(historypb.RecoveryPlan)
	return plan, proto.Unmarshal(data, plan)
}

// Finish installs the log and the lineage that are ready in a journal node's folder, if any are. It comes before every start.
func Finish(files disk.FS, cluster *identity.Record) error {
	if left, _ := files.List("recovered/" + wal.Dir); len(left) > 0 {
		return errors.New("an earlier release was stopped in the middle of a recovery; start the node once with that release")
	}
	for _, step := range []struct {
		from, to string
		do       func(*historypb.RecoveryPlan) error
	}{
		{readyPlan, clearedPlan, func(plan *historypb.RecoveryPlan) error { return clearLog(files, plan) }},
		{clearedPlan, lastPlan, func(plan *historypb.RecoveryPlan) error {
			return errors.Join(moveFiles(files, stagedLog, wal.Dir), cluster.Enter(plan.Lineage, plan.Origin, plan.Topology))
		}},
	} {
		plan, err := readPlan(files, step.from)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			err = step.do(plan)
		}
		if err == nil {
			err = errors.Join(files.Rename(step.from, step.to), files.SyncDir(staging))
		}
		if err != nil {
			return fmt.Errorf("installing the log of a new lineage: %w", err)
		}
	}
	if _, err := disk.ReadFile(files, seeding); err == nil {
		held, err := files.List(wal.Dir)
		if err == nil && len(held) == 0 {
			err = dropDerived(files)
		}
		if err != nil {
			return err
		}
	}
	return files.RemoveAll(staging)
}

// clearLog takes the old log away, and keeps it if it has entries that the new one lacks.
func clearLog(files disk.FS, plan *historypb.RecoveryPlan) error {
	if _, err := disk.ReadFile(files, gaveUp); errors.Is(err, fs.ErrNotExist) {
		return moveFiles(files, wal.Dir, staging+"/old")
	}
	return errors.Join(dropDerived(files), moveFiles(files, wal.Dir, wal.Dir+"-before-recovery-"+plan.Lineage))
}

// dropDerived removes what was made from the log.
func dropDerived(files disk.FS) error {
	return errors.Join(files.RemoveAll(keeper.Folder), files.RemoveAll(lane.LedgersFolder), files.SyncDir("."))
}

func moveFiles(files disk.FS, from, to string) error {
	names, err := files.List(from)
	for _, name := range names {
		if err == nil {
			err = files.Rename(path.Join(from, name), path.Join(to, name))
		}
	}
	// An earlier process may have moved them all, and been killed before it synced.
	return errors.Join(err, syncIfMade(files, to), syncIfMade(files, from))
}

// syncIfMade allows for a node that has no log.
func syncIfMade(files disk.FS, folder string) error {
	if err := files.SyncDir(folder); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
