// Package drawn lets a generated test show that it has tried every kind of some messages, also of kinds that are added later.
package drawn

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Kinds counts messages by the field that is set in their oneof "kind", and anything else by a name.
type Kinds map[string]int

func kindOf(m proto.Message) protoreflect.OneofDescriptor {
	return m.ProtoReflect().Descriptor().Oneofs().ByName("kind")
}

// Add counts a message.
func (k Kinds) Add(m proto.Message) {
	if field := m.ProtoReflect().WhichOneof(kindOf(m)); field != nil {
		k[string(field.FullName())]++
	}
}

// All returns the names of the kinds that some messages have.
func All(messages ...proto.Message) (names []string) {
	for _, m := range messages {
		for i := range kindOf(m).Fields().Len() {
			names = append(names, string(kindOf(m).Fields().Get(i).FullName()))
		}
	}
	return names
}

// Require fails a test for each of some names that was never counted.
func (k Kinds) Require(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if k[name] == 0 {
			t.Errorf("%s was never drawn; add it to the generator", name)
		}
	}
}
