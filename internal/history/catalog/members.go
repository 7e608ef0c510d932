package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/history/catalog/runs"
)

// A study is an array or a schedule with its members. Nothing is stored for each pair of a member and a reader, or of a member and a change:
//
//   - A member's row names its readers by a circle, which is stored once for all who have the same.
//   - A reader's index has the study, and not its members or their faults.
//   - The changes that cover a study are stored with it, and laid over each member that is read.

// circlePrefix and a circle's id are the only reader in a member's row. No name has it.
const circlePrefix = "\x00"

// studiesOf indexes those of which any job was ever shared with a reader. A row has the study's revision when that was last so.
func studiesOf(reader string) uint64 { return index("studies", reader) }

// studyOf returns the array or schedule that a job is, or is a member of, or 0.
func studyOf(job *reprisev1.Job) uint64 {
	if job.GetSpec().GetArray() != nil || job.GetSpec().GetSchedule() != nil {
		return job.Id
	}
	return job.GetParent()
}

// encircled indexes the readers of a study's job, and returns the job as its row has it.
func (s *store) encircled(job *reprisev1.Job) *reprisev1.Job {
	study, revision := studyOf(job), job.ParentRevision
	if study == 0 || len(job.Spec.GetSharedWith())+len(job.Spec.GetReadableBy()) == 0 {
		return job
	} else if study == job.Id {
		revision = job.Revision
	}
	circle := model.Marshal(&journalpb.Amendment{Job: study, Revision: revision, SharedWith: job.Spec.SharedWith, ReadableBy: job.Spec.ReadableBy})
	sum := sha256.Sum256(circle)
	key := runs.Key{Table: circlesOf(study), ID: binary.LittleEndian.Uint64(sum[:])}
	if s.bulk[key] == nil {
		s.keep(key, circle)
		s.shareStudy(study, revision, grid.Readers(job)[1:])
	}
	if study != job.Id {
		job = shallow(job)
		job.Spec = shallow(job.Spec)
		job.Spec.SharedWith, job.Spec.ReadableBy = nil, []string{circlePrefix + strconv.FormatUint(key.ID, 36)}
	}
	return job
}

func circlesOf(study uint64) uint64 { return study | 1<<60 }

func (s *store) shareStudy(study, revision uint64, readers []string) {
	for _, reader := range readers {
		s.keep(runs.Key{Table: studiesOf(reader), ID: study}, binary.AppendUvarint(nil, revision))
	}
}

// cover adds a change to a study's, and takes from the earlier ones what it overrides.
func (s *store) cover(study uint64, latest *journalpb.Cover) {
	v := &view{store: s, err: s.unsound}
	covers := v.Covers(study)
	if s.unsound = v.err; v.err != nil || len(covers) > 0 && covers[len(covers)-1].Revision >= latest.Revision {
		return
	}
	now := latest.Change
	tags, names := slices.AppendSeq(slices.Clone(now.RemoveTags), maps.Keys(now.Tags)), slices.Concat(now.SharedWith, now.ReadableBy, now.Unshare)
	covers = slices.DeleteFunc(covers, func(earlier *journalpb.Cover) bool {
		c := earlier.Change
		maps.DeleteFunc(c.Tags, func(name, _ string) bool { return slices.Contains(tags, name) })
		c.RemoveTags = grid.Without(c.RemoveTags, tags)
		c.SharedWith, c.ReadableBy, c.Unshare = grid.Without(c.SharedWith, names), grid.Without(c.ReadableBy, names), grid.Without(c.Unshare, names)
		// A hold misses the members that have expired, so it overrides only one that missed the same.
		if now.Hold != nil && (!*now.Hold || c.GetHold() && earlier.Horizon == latest.Horizon) {
			c.Hold = nil
		}
		return proto.Size(c) == 0
	})
	s.keep(runs.Key{Table: coversTable, ID: study}, model.Marshal(&journalpb.Covers{Covers: append(covers, latest)}))
	s.shareStudy(study, latest.Revision, slices.Concat(now.SharedWith, now.ReadableBy))
}

// Covers implements search.Source.
func (v *view) Covers(study uint64) []*journalpb.Cover {
	return remember(&v.covers, study, func() []*journalpb.Cover {
		return load[journalpb.Covers](v, runs.Key{Table: coversTable, ID: study}, nil).GetCovers()
	})
}

// resolved gives the job in a row what it has by reference.
func (v *view) resolved(job *reprisev1.Job) *reprisev1.Job {
	if job.GetParent() == 0 || v.err != nil {
		return job
	}
	covers, readers := v.Covers(job.Parent), job.Spec.GetReadableBy()
	inCircle := len(readers) == 1 && strings.HasPrefix(readers[0], circlePrefix)
	if !inCircle && len(covers) == 0 {
		return job
	}
	job = proto.CloneOf(job)
	spec := job.Spec
	if inCircle {
		id, _ := strconv.ParseUint(readers[0][len(circlePrefix):], 36, 64)
		key := runs.Key{Table: circlesOf(job.Parent), ID: id}
		circle := remember(&v.circles, key, func() *journalpb.Amendment { return load[journalpb.Amendment](v, key, nil) })
		spec.SharedWith, spec.ReadableBy = circle.GetSharedWith(), circle.GetReadableBy()
	}
	for _, cover := range covers {
		if cover.Revision > job.ParentRevision {
			next := grid.Covering(job, cover)
			spec.Tags, spec.SharedWith, spec.ReadableBy, spec.Hold = next.Tags, next.SharedWith, next.ReadableBy, next.Hold
			job.Revision, job.ParentRevision = next.Revision, cover.Revision
		}
	}
	return job
}

// stillShares reports whether a row of studiesOf may still hold.
func (v *view) stillShares(study uint64, reader string, row []byte) bool {
	revision, _ := binary.Uvarint(row)
	return len(row) > 0 && !slices.ContainsFunc(v.Covers(study), func(c *journalpb.Cover) bool {
		return c.Revision > revision && slices.Contains(c.Change.Unshare, reader)
	})
}

// sharesStudy reports whether any of a study's jobs may be shared with a researcher.
func (v *view) sharesStudy(study uint64, researcher string) bool {
	return slices.ContainsFunc(grid.NamesOf(researcher, v.projects), func(name string) bool {
		return v.stillShares(study, name, v.value(runs.Key{Table: studiesOf(name), ID: study}))
	})
}

// sharedStudies yields those of which that is so, some more than once.
func (v *view) sharedStudies(researcher string) func(func(uint64) bool) {
	return func(yield func(uint64) bool) {
		for _, name := range grid.NamesOf(researcher, v.projects) {
			table := studiesOf(name)
			for key, row := range v.bulk {
				if key.Table == table && v.stillShares(key.ID, name, row) && !yield(key.ID) {
					return
				}
			}
			for study, row := range v.descending(table, nil, 0) {
				if v.stillShares(study, name, row) && !yield(study) {
					return
				}
			}
		}
	}
}

func (v *view) sharesAnyStudy(researcher string) bool {
	for range v.sharedStudies(researcher) {
		return true
	}
	return false
}

// shallow returns a copy of a message that shares its lists, maps and messages.
func shallow[M proto.Message](msg M) M {
	copied := msg.ProtoReflect().New()
	for field, value := range msg.ProtoReflect().Range {
		copied.Set(field, value)
	}
	return copied.Interface().(M) //nolint:forcetypeassert // New keeps the type.
}
