package record

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAProbeFindsItsFieldInEveryKindThatHasIt(t *testing.T) {
	kinds := (*reprisev1.Record)(nil).ProtoReflect().Descriptor().Fields()
	for i := range kinds.Len() {
		for _, n := range []int64{0, 1, 300, 1 << 40} {
			r := new(reprisev1.Record)
			content := r.ProtoReflect().Mutable(kinds.Get(i)).Message()
			tag, process := content.Descriptor().Fields().ByName("tag"), content.Descriptor().Fields().ByName("process")
			if tag != nil {
				content.Set(tag, protoreflect.ValueOfInt64(-n))
			}
			if process != nil {
				content.Set(process, protoreflect.ValueOfUint64(uint64(n)))
			}
			for probe, want := range map[Probe]bool{
				{}: true, WithTag(-n): tag != nil, OfProcess(uint64(n)): process != nil, WithTag(n + 1): false, OfProcess(uint64(n) + 1): false,
			} {
				if got := probe.Finds(Append(nil, r)); got != want {
					t.Errorf("%v in %v: got %v", probe, r, got)
				}
			}
		}
	}
}
