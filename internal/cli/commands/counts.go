package commands

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

// shownCounts bounds those of one row in text. JSON has them all.
const shownCounts = 32

// rowsIn returns those of a sweep that was not streamed, if that is all that its value has.
func rowsIn(value *reprisev1.Payload) (rows []json.RawMessage, isSweep bool) {
	var members map[string][]json.RawMessage
	isSweep = json.Unmarshal([]byte(value.GetJson()), &members) == nil && len(members) == 1 && members["rows"] != nil
	return members["rows"], isSweep
}

// describeRow returns a label and a text for a device's result, which need not be a row.
func describeRow(label string, result []byte) (string, any) {
	row, is := format.RowOf(result)
	if !is {
		return label, format.Payload(&reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(result)}})
	}
	var rest map[string]json.RawMessage
	_ = json.Unmarshal(result, &rest) // It is a row.
	for _, shown := range []string{"row", "shots", "counts", "registers", "packed"} {
		delete(rest, shown)
	}
	text := describeCounts(row.Shots, row.Counts)
	if len(rest) > 0 {
		text += ", with " + format.Text(rest)
	}
	return fmt.Sprint("row ", *row.Row), text
}

func describeCounts(shots int, counts format.Counts) string {
	omitted := more(" ", uint64(len(counts)), shownCounts, "outcomes, which --json has")
	return fmt.Sprintf("%d shots: %s%s", shots, format.Text(counts.Commonest(shownCounts)), strings.TrimSuffix(omitted, "\n"))
}

// countsOfShots adds up the results that were streamed as single shots.
func countsOfShots(streamed []*reprisev1.Payload) (shots int, _ format.Counts) {
	counts := format.Counts{}
	for _, result := range streamed {
		var shot struct{ Bits *string }
		if json.Unmarshal([]byte(result.GetJson()), &shot) == nil && shot.Bits != nil {
			counts[*shot.Bits]++
			shots++
		}
	}
	return shots, counts
}

// withCounts gives each packed row of a command its counts too.
func withCounts(c *reprisev1.Command) format.Object {
	c = proto.CloneOf(c)
	counted := func(result []byte) []byte {
		if row, is := format.RowOf(result); is && row.Packed != "" {
			counts, _ := format.Marshal(row.Counts) // They always encode.
			return fmt.Appendf(nil, `%s,"counts":%s}`, bytes.TrimSuffix(bytes.TrimSpace(result), []byte("}")), counts)
		}
		return result
	}
	for _, result := range c.Streamed {
		if text, isJSON := result.Value.(*reprisev1.Payload_Json); isJSON {
			text.Json = string(counted([]byte(text.Json)))
		}
	}
	if rows, isSweep := rowsIn(c.Value); isSweep {
		for i := range rows {
			rows[i] = counted(rows[i])
		}
		text, _ := format.Marshal(object("rows", rows)) // They have been read as JSON.
		c.Value = &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(text)}}
	}
	return format.Message(c)
}
