package gateway

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// checkKnownFields keeps out of the journal what only a later release could read.
func checkKnownFields(spec *reprisev1.JobSpec) error {
	if unknown := slices.Concat(spec.ProtoReflect().GetUnknown(), spec.Hosting.ProtoReflect().GetUnknown(),
		spec.Array.ProtoReflect().GetUnknown(), spec.Schedule.ProtoReflect().GetUnknown()); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return invalid("the spec has a field with the number %d, which this release does not know; leave it out, or ask an operator to upgrade", number)
	}
	return nil
}

// specUnder returns a spec as the grid read it under some rules. A retry may be of a job from before an upgrade.
func specUnder(set rules.Set, spec *reprisev1.JobSpec) *reprisev1.JobSpec {
	if set == rules.Latest() {
		return spec
	}
	known := proto.CloneOf(spec)
	m := known.ProtoReflect()
	m.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if !set.Knows(string(m.Descriptor().FullName()), field.Number()) {
			m.Clear(field)
		}
		return true
	})
	return known
}
