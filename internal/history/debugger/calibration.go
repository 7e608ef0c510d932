package debugger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A real calibration has thousands of numbers, so only the first few that differ are listed, and only so deep.
const maxDeviceSettings, maxSettingDepth = 10, 8

// deviceSettings lists the entries in which devices' settings first differed. However late that was, it may explain a result.
func deviceSettings(differing []*pairing) (found []*reprisev1.Setting) {
	for _, p := range differing {
		if p.thread().kind != "settings" || slices.Contains(p.differing[:], nil) {
			continue
		}
		var a, b reprisev1.Record
		if cmp.Or(proto.Unmarshal(p.differing[0].essence, &a), proto.Unmarshal(p.differing[1].essence, &b)) != nil {
			continue
		}
		ours, theirs := a.GetSettings(), b.GetSettings()
		name := ours.Device
		if theirs.Device != name {
			name, found = "device", append(found, &reprisev1.Setting{Name: "device", Value: name, OtherValue: theirs.Device})
		}
		return appendUnequal(found, name, []byte(ours.Value.GetJson()), []byte(theirs.Value.GetJson()), 0)
	}
	return nil
}

func appendUnequal(found []*reprisev1.Setting, name string, a, b []byte, depth int) []*reprisev1.Setting {
	if len(found) == maxDeviceSettings || bytes.Equal(a, b) {
		return found
	}
	ours, theirs := entriesOf(a), entriesOf(b)
	if len(ours) == 0 || len(theirs) == 0 || depth == maxSettingDepth {
		return append(found, &reprisev1.Setting{Name: abbreviate(name), Value: abbreviate(string(a)), OtherValue: abbreviate(string(b))})
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(ours)), maps.Keys(theirs))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		found = appendUnequal(found, name+" "+key, ours[key], theirs[key], depth+1)
	}
	return found
}

// entriesOf returns those of a JSON object or array, and none of anything else.
func entriesOf(text []byte) map[string]json.RawMessage {
	var elements []json.RawMessage
	entries := map[string]json.RawMessage{}
	if json.Unmarshal(text, &entries) != nil && json.Unmarshal(text, &elements) == nil {
		for i, element := range elements {
			entries[strconv.Itoa(i)] = element
		}
	}
	return entries
}
