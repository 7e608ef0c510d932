package gateway

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/rules"
)

// checkKnownFields keeps out of the journal what only a later release could read. A spec holds no other message.
func checkKnownFields(spec *reprisev1.JobSpec) error {
	if unknown := spec.ProtoReflect().GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return invalid("the spec has a field with the number %d, which this release does not know; leave it out, or ask an operator to upgrade", number)
	}
	return nil
}

// specUnder returns a spec as the grid reads it under some rules, and the name of a field that those lack, if it has one.
func specUnder(set rules.Set, spec *reprisev1.JobSpec) (_ *reprisev1.JobSpec, lacked protoreflect.Name) {
	if set == rules.Latest() {
		return spec, ""
	}
	known := proto.CloneOf(spec)
	m := known.ProtoReflect()
	m.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if !set.Knows(string(m.Descriptor().FullName()), field.Number()) {
			m.Clear(field)
			lacked = max(lacked, field.Name())
		}
		return true
	})
	return known, lacked
}

func needsUpgrade(field protoreflect.Name, inForce rules.Set) error {
	return refuse(connect.CodeFailedPrecondition, "%s is unknown to semantics %d, so no job was started; leave it out, or ask an operator to finish the upgrade",
		field, inForce.Version())
}
