package record

import (
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

func TestAScriptThatAnotherReleasePackedIsTheSameRequest(t *testing.T) {
	had := &reprisev1.JobSpec{ArgsJson: `{"script":{"format":2,"main":"a.py","args":["1"],"files":[{"name":"d/a","sha256":"aa","size":1,"input":true}],"threads":1}}`}
	for name, change := range map[string]func(*Manifest){
		"nothing":  func(*Manifest) {},
		"argument": func(m *Manifest) { m.Args[0] = "2" },
		"file":     func(m *Manifest) { m.Files[0].SHA256 = "bb" },
		"threads":  func(m *Manifest) { m.Threads++ },
	} {
		m := ManifestOf(had)
		m.Format, m.Folders, m.Files[0].Executable = Version, []string{"d"}, true
		change(m)
		request, err := Submission(*m, &reprisev1.JobSpec{})
		if err != nil || IsRepeatOf(request, had) != (name == "nothing") {
			t.Errorf("with %s changed, it is a repeat: %t, %v", name, IsRepeatOf(request, had), err)
		}
	}
}

func TestARecordHasTheFormatOfItsFirstStart(t *testing.T) {
	for first, want := range map[string]int{`{}`: 2, `{"format":3}`: 3} {
		r, _ := New(&reprisev1.Job{Spec: &reprisev1.JobSpec{ArgsJson: `{"script":{"format":2,"main":"a.py"}}`}})
		for _, each := range []string{first, `{"format":3}`} {
			if err := r.addTelemetry(EnvironmentName, &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: each}}); err != nil {
				t.Fatal(err)
			}
		}
		if r.Manifest.Format != want {
			t.Errorf("after %s, the format is %d", first, r.Manifest.Format)
		}
	}
}
