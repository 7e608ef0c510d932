package trace

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// Bulk names the telemetry that is too much to keep. An entry has its length and its Fold in place of its values.
const Bulk = "bulk"

// Entry is one record and its place. Job 0 is the grid.
type Entry struct {
	Epoch, Job uint64
	Part       uint32
	// Time is the epoch's, in nanoseconds since 1970.
	Time int64
	// Hash covers the place and the whole record.
	Hash   uint64
	Record Record
}

// Record is a record that can be written as JSON.
type Record struct{ *reprisev1.Record }

// MarshalJSON implements json.Marshaler.
func (r Record) MarshalJSON() ([]byte, error) { return protojson.Marshal(r.Record) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Record) UnmarshalJSON(text []byte) error {
	r.Record = new(reprisev1.Record)
	return protojson.Unmarshal(text, r.Record)
}

// Fold adds a value to a running hash, in which order matters.
func Fold(running, value uint64) uint64 { return Mix(running ^ value) }

func hashOf(block *reprisev1.Block, record *reprisev1.Record) uint64 {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(record) // It was just decoded.
	return Fold(Fold(Fold(xxhash.Sum64(encoded), block.Epoch), block.Job), uint64(block.Part))
}

// Append adds a response's records to a log.
func Append(log []Entry, response *reprisev1.LogsResponse) []Entry {
	for _, block := range response.Blocks {
		for _, record := range block.Records {
			log = append(log, Entry{block.Epoch, block.Job, block.Part, block.Time.AsTime().UnixNano(), hashOf(block, record), Record{record}})
			if t := record.GetTelemetry(); t.GetName() == Bulk {
				var running uint64
				for _, value := range t.Ints {
					running = Fold(running, uint64(value))
				}
				t.Ints = []int64{int64(len(t.Ints)), int64(running)}
			}
		}
	}
	return log
}

// View is what one reader of the logs was shown: of a job, or with Job 0, of the whole grid.
type View struct {
	Reader    string
	Job, From uint64
	Marks     []Mark
	// Problem is the error that ended the reading.
	Problem string `json:",omitempty"`
}

// Mark is a reader's state after one response.
type Mark struct {
	Records int
	Running uint64
	// Through is the epoch up to which nothing was said to be missing.
	Through uint64
}

// See notes a response.
func (v *View) See(response *reprisev1.LogsResponse) error {
	var mark Mark
	if len(v.Marks) > 0 {
		mark = v.Marks[len(v.Marks)-1]
	}
	for _, block := range response.Blocks {
		for _, record := range block.Records {
			mark.Records, mark.Running = mark.Records+1, Fold(mark.Running, hashOf(block, record))
		}
	}
	mark.Through = response.ThroughEpoch
	v.Marks = append(v.Marks, mark)
	return nil
}
