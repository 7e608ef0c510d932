package grid

import (
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

const (
	// PageBytes closes a page of jobs or faults, well inside the 4 MiB that gRPC clients take by default.
	PageBytes = 2 << 20
	// keptArgs is the most that a list shows of a job's arguments, and that the grid keeps of them. It is part of the semantics.
	keptArgs = 1 << 10
	// listedResult is the largest result that a list shows.
	listedResult = 16 << 10
)

// Page is a list that is bounded by count and by bytes.
type Page[T proto.Message] struct {
	Items []T
	bytes int
}

// Add adds an item, and reports whether there is room for another.
func (p *Page[T]) Add(item T, asked uint32) bool {
	p.Items, p.bytes = append(p.Items, item), p.bytes+proto.Size(item)
	return len(p.Items) < ListLimit(asked) && p.bytes < PageBytes
}

// Abridge returns a job without its arguments and its result, if they are large. It leaves the original as it is.
func Abridge(job *reprisev1.Job) *reprisev1.Job {
	longArgs, longResult := len(job.Spec.GetArgsJson()) > keptArgs, ResultBytes(job) > listedResult
	if longArgs || longResult {
		job = proto.CloneOf(job)
	}
	if longArgs {
		job.Spec.ArgsJson, job.ArgsOmitted = "", true
	}
	if longResult {
		job.Result, job.ResultOmitted = nil, true
	}
	return job
}

// dropArgs follows the report of a job, which takes them to the catalog. Its cells have their own copies.
func (g *Grid) dropArgs(j *job) {
	if j.open() && len(j.info.Spec.ArgsJson) > keptArgs && g.Rules().DropsLargeArguments() {
		j.info.Spec = proto.CloneOf(j.info.Spec)
		j.info.Spec.ArgsJson, j.info.ArgsOmitted = "", true
	}
}

// Bulk returns the size of a job's arguments and result.
func Bulk(job *reprisev1.Job) int { return len(job.Spec.GetArgsJson()) + ResultBytes(job) }

// RoughBytes returns about the memory that a spec takes, in a fraction of the time that its exact size would. No rule depends on it.
func RoughBytes(spec *reprisev1.JobSpec) int {
	const perSpec, perName = 256, 128
	size := perSpec + len(spec.GetArgsJson()) + perName*(len(spec.GetSharedWith())+len(spec.GetReadableBy())+len(spec.GetAllow())+len(spec.GetLinks()))
	if len(spec.GetTags()) > 0 {
		size += proto.Size(spec) - len(spec.ArgsJson)
	}
	return size
}

// StateBytes returns about the memory that one reported state of a job keeps from being freed. No rule depends on it.
func StateBytes(job *reprisev1.Job) int {
	const perState = 512
	return perState + RoughBytes(job.Spec) + ResultBytes(job)
}

// ResultBytes returns the size of a job's result.
func ResultBytes(job *reprisev1.Job) int { return len(job.Result.GetRaw()) + len(job.Result.GetJson()) }
