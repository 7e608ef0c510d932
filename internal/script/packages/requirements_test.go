package packages

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func read(t *testing.T, files ...string) (all Requirements, _ error) {
	t.Helper()
	folder := t.TempDir()
	for i, text := range files {
		if err := os.WriteFile(filepath.Join(folder, string(rune('a'+i))), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := all.AddFile(filepath.Join(folder, "a"))
	return all, err
}

func TestRequirementsAsPeopleAndToolsWriteThem(t *testing.T) {
	digest := "sha256:" + strings.Repeat("a", 64)
	got, err := read(t, "\uFEFF# mine\r\nZope.Interface [test, docs] >= 5.0 , <7  # why\r\n\r\n-r b\r\nscipy==1.* \\\r\n    --hash="+digest+"\r\n    # via x\r\n",
		"-r a\nold (>=1!2.0+cpu)\ntorch~=2.1;\t(sys_platform == 'linux' or \"arm\" in platform_machine) and python_version<\"3.13\"\nreprise[qiskit]>=0.1\nlast \\")
	want := Requirements{
		"zope-interface[test, docs]>=5.0,<7", "old>=1!2.0+cpu",
		`torch~=2.1 ; (sys_platform == 'linux' or "arm" in platform_machine) and python_version<"3.13"`, "qiskit>=2.5,<3", "last", "scipy==1.* --hash=" + digest,
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	again, err := parseAll(got)
	for i, r := range again {
		if err != nil || r.String() != got[i] {
			t.Errorf("%q is read again as %q, %v", got[i], r, err)
		}
	}
}

func TestNoRequirementLeadsAnywhereButToTheIndex(t *testing.T) {
	for _, line := range []string{
		"a @ https://me:secret@example.invalid/a.whl", "git+ssh://secret@example.invalid/a", "./secret", "/secret", ".", "a-1-py3-none-any.whl", "a.tar.gz", "a@secret",
		"-e secret", "-esecret", "-i https://me:secret@example.invalid", "--extra-index-url=https://secret", "-f /secret", "--no-binary :all:", "-c secret",
		"-r https://me:secret@example.invalid/a", "a --config-settings=secret", "a==${secret}", "a ; os_name == 'x' --index-url secret", "a; os_name == '${secret}'", "-",
	} {
		if got, err := read(t, "fine\n"+line); err == nil || !strings.Contains(err.Error(), "a:2: ") || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gives %q, %v", line, got, err)
		}
		if _, err := (Lock{line}).pins(); err == nil || (Lock{line}).Versions() != nil {
			t.Errorf("%s passes in a lock", line)
		}
	}
}

func TestTooManyRequirementsAreRefused(t *testing.T) {
	var text strings.Builder
	for i := range maxRequirements + 1 {
		text.WriteString("a" + strings.Repeat("b", i%40) + string(rune('a'+i/40)) + "\n")
	}
	if _, err := read(t, text.String()); err == nil || !strings.Contains(err.Error(), "1000 requirements") {
		t.Error(err)
	}
}

func TestInlineDependencies(t *testing.T) {
	for source, want := range map[string]string{
		"\uFEFF# /// script\r\n# requires-python = '>=3.11'\r\n#\r\n# dependencies = [\r\n#   'Rich', # why\r\n# ]\r\n# ///\r\n# More.\r\n": "rich",
		"# /// other\n# dependencies = ['a']\n# ///\n":                                       "",
		"# /// script\n# dependencies = ['a']\nx = 1\n# ///\n":                               "",
		"# /// script\n# dependencies = 'a'\n# ///":                                          "cannot decode TOML string); write it as in",
		"# /// script\n# dependencies = ['a', 'b @ file:///b']\n# ///":                       "dependency 2 ",
		"# /// script\n# dependencies = ['A']\n# tool.uv.sources.a = { path = '..' }\n# ///": "another source for a",
	} {
		var got Requirements
		if err := got.AddInline(source); err != nil && (want == "" || !strings.Contains(err.Error(), want)) || err == nil && strings.Join(got, " ") != want {
			t.Errorf("%q gives %q, %v", source, got, err)
		}
	}
}
