// Package telemetry writes what programs emitted as a table with one row for
// each value, in Parquet or JSON Lines.
package telemetry

import (
	"bufio"
	"io"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

// rowsPerGroup bounds the memory of a Parquet writer.
const rowsPerGroup = 1 << 18

// Row is one emitted value. At most one of the last four fields is set.
type Row struct {
	// Time is in microseconds, which is all that Python's datetime holds.
	Time    time.Time `parquet:"time,timestamp(microsecond),delta"`
	Epoch   int64     `parquet:"epoch,delta"`
	Job     int64     `parquet:"job,dict"`
	Part    int32     `parquet:"part,dict"`
	Process int64     `parquet:"process,delta"`
	Name    string    `parquet:"name,dict"`
	Int     *int64    `parquet:"int"`
	Float   *float64  `parquet:"float"`
	// JSON is any value but a number or bytes.
	JSON  *string `parquet:"json"`
	Bytes *[]byte `parquet:"bytes"`
}

// Rows appends a row for each value that a block's telemetry holds, in order.
func Rows(rows []Row, block *reprisev1.Block) []Row {
	for _, record := range block.Records {
		t := record.GetTelemetry()
		if t == nil {
			continue
		}
		next := func() *Row {
			rows = append(rows, Row{
				Time: block.Time.AsTime().Truncate(time.Microsecond), Epoch: int64(block.Epoch), Job: int64(block.Job), Part: int32(block.Part), Process: int64(t.Process), Name: t.Name,
			})
			return &rows[len(rows)-1]
		}
		for i := range t.Ints {
			next().Int = &t.Ints[i]
		}
		for i := range t.Floats {
			next().Float = &t.Floats[i]
		}
		switch value := t.Value.GetValue().(type) {
		case *reprisev1.Payload_Json:
			next().JSON = &value.Json
		case *reprisev1.Payload_Raw:
			next().Bytes = &value.Raw
		default:
			if len(t.Ints)+len(t.Floats) == 0 {
				next() // None
			}
		}
	}
	return rows
}

// NotEmittedBy returns a test for the telemetry that a job's owner did not emit, since it is the record of their script.
func NotEmittedBy(job *reprisev1.Job) func(*reprisev1.Record) bool {
	isScript := script.ManifestOf(job.GetSpec()) != nil
	return func(r *reprisev1.Record) bool { return isScript && !script.IsEmitted(r.GetTelemetry()) }
}

// Writer takes rows. The file is whole only after Close.
type Writer interface {
	Write([]Row) (int, error)
	Close() error
}

// NewParquet returns a writer of Parquet, compressed with Zstandard.
func NewParquet(out io.Writer) Writer {
	return parquet.NewGenericWriter[Row](out, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowsPerGroup))
}

// NewJSONLines returns a writer of one object for each row, whose value is under the key "value".
func NewJSONLines(out io.Writer) Writer { return jsonLines{bufio.NewWriter(out)} }

type jsonLines struct{ out *bufio.Writer }

func (w jsonLines) Write(rows []Row) (int, error) {
	for i := range rows {
		row := &rows[i]
		line, err := format.Marshal(struct {
			Time    string `json:"time"`
			Epoch   int64  `json:"epoch"`
			Job     int64  `json:"job"`
			Part    int32  `json:"part"`
			Process int64  `json:"process"`
			Name    string `json:"name"`
			Value   any    `json:"value"`
		}{format.Time(row.Time), row.Epoch, row.Job, row.Part, row.Process, row.Name, row.value()})
		if err != nil {
			return i, err
		}
		if _, err := w.out.Write(append(line, '\n')); err != nil {
			return i, err
		}
	}
	return len(rows), nil
}

func (w jsonLines) Close() error { return w.out.Flush() }

func (r *Row) value() any {
	switch {
	case r.Int != nil:
		return *r.Int
	case r.Float != nil:
		return format.EmittedFloat(*r.Float)
	case r.JSON != nil:
		return format.Payload(&reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: *r.JSON}})
	case r.Bytes != nil:
		return format.Payload(&reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: *r.Bytes}})
	}
	return nil
}
