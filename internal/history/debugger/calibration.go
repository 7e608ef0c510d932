package debugger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A real calibration has thousands of numbers, and a script as many inputs. So only the first few that differ are listed, and only so deep.
const fewSettings, manySettings, maxSettingDepth = 10, 200, 8

// firstSettings cuts a list short, and ends it with an entry that says so.
func firstSettings(all []*reprisev1.Setting, most int, what string) []*reprisev1.Setting {
	if len(all) <= most {
		return all
	}
	return append(all[:most], &reprisev1.Setting{Name: fmt.Sprintf("and %d more %s", len(all)-most, what), Value: "...", OtherValue: "..."})
}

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
		found = appendUnequal(found, name, []byte(ours.Value.GetJson()), []byte(theirs.Value.GetJson()), 0)
		return firstSettings(found, fewSettings, "of the device's settings")
	}
	return nil
}

func appendUnequal(found []*reprisev1.Setting, name string, a, b []byte, depth int) []*reprisev1.Setting {
	if bytes.Equal(a, b) {
		return found
	}
	ours, theirs := entriesOf(a), entriesOf(b)
	// An object that is empty on one side still has its entries listed by name.
	if len(ours) == 0 && string(a) != "{}" || len(theirs) == 0 && string(b) != "{}" || len(ours)+len(theirs) == 0 || depth == maxSettingDepth {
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
