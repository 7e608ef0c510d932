package evidence

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/study"
)

// A file also has every job from which its own took results, directly or through others, each laid out alike in its own folder.

func folderOf(job uint64) string { return fmt.Sprint("jobs/", job) }

// Earlier returns a job whose result another took, and its files. It returns nil for one that is to be left out.
type Earlier func(id uint64) (*reprisev1.Job, Files, error)

// ResultsTaken returns the JSON of each result that a job took from others, in the order of study.Sources. An array has none if they were too large.
func ResultsTaken(job *reprisev1.Job) (results []string) {
	for _, result := range gjson.Get(study.Taken(job), study.ResultsKey).ForEach {
		results = append(results, result.Raw)
	}
	return results
}

// eachSource visits each job behind another once, and goes on to those that visit returns.
func eachSource(job *reprisev1.Job, visit func(id uint64) (further []uint64, err error)) error {
	seen := map[uint64]bool{0: true, job.Id: true}
	for next := study.Sources(job); len(next) > 0; next = next[1:] {
		if seen[next[0]] {
			continue
		}
		seen[next[0]] = true
		further, err := visit(next[0])
		if err != nil {
			return fmt.Errorf("job %d, whose result it rests on: %w", next[0], err)
		}
		next = append(next, further...)
	}
	return nil
}

// link says that one job took a result from another.
type link struct {
	taker, source uint64
	// result is "" if it was too large to be kept.
	result string
}

func linksOf(job *reprisev1.Job) (links []link) {
	results := ResultsTaken(job)
	for i, id := range study.Sources(job) {
		each := link{taker: job.Id, source: id}
		if i < len(results) {
			each.result = results[i]
		}
		if id != 0 {
			links = append(links, each)
		}
	}
	return links
}

// checkLinks replays the earlier jobs, and compares what each returned with what was taken from it.
func (v *Verdict) checkLinks(ctx context.Context, members fs.FS) error {
	links, returned, hashes := linksOf(v.Job), map[uint64]string{}, sha256.New()
	err := eachSource(v.Job, func(id uint64) ([]uint64, error) {
		folder, _ := fs.Sub(members, folderOf(id)) // The name is valid.
		if _, err := fs.Stat(folder, manifestName); errors.Is(err, fs.ErrNotExist) {
			v.Missing = append(v.Missing, id)
			return nil, nil
		}
		earlier, err := replayFolder(ctx, folder, nil, nil)
		switch {
		case err != nil:
			return nil, err
		case earlier.Job.Id != id || earlier.Job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED || earlier.Job.Mismatch != nil:
			return nil, errors.New("the file does not show it as having succeeded")
		case v.Divergence == nil:
			v.Divergence = earlier.Divergence
		}
		hashes.Write(earlier.Hash[:])
		v.EpochsVerified += earlier.EpochsVerified
		links, returned[id] = append(links, linksOf(earlier.Job)...), study.Text(earlier.Job.Result)
		return study.Sources(earlier.Job), nil
	})
	if err != nil {
		return err
	}
	for _, l := range links {
		if result, covered := returned[l.source]; covered && l.result != result && (l.result != "" || !v.Job.Unstarted || l.taker != v.Job.Id) {
			return fmt.Errorf("job %d took a result that job %d did not return", l.taker, l.source)
		}
	}
	if v.Earlier = len(returned); v.Job.Unstarted { // An array has no records of its own.
		copy(v.Hash[:], hashes.Sum(nil))
	}
	slices.Sort(v.Missing)
	return nil
}
