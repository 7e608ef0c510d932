package script

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

const aNotebook = "a notebook"

// otherKinds says what files are whose names end so.
var otherKinds = map[string]string{
	".ipynb": aNotebook, ".qasm": "a circuit", ".md": "a document", ".rmd": "a document", ".qmd": "a document", ".html": "a document",
	".json": "data", ".jsonl": "data", ".csv": "data", ".tsv": "data", ".yaml": "data", ".yml": "data", ".toml": "data",
	".sh": otherLanguage, ".r": otherLanguage, ".jl": otherLanguage, ".m": otherLanguage, ".js": otherLanguage,
}

const otherLanguage = "a program in another language"

var (
	pythonShebang = regexp.MustCompile(`^#!.*(python|pypy|\buv\b)`)
	shellShebang  = regexp.MustCompile(`^#!.*\b((ba|da|z|k|t?c)?sh|perl|Rscript|julia|node)\b`)
	// statement begins a line of no notebook, and of no data.
	statement = regexp.MustCompile(`(?m)^[ \t]*(import \w|from [\w.]+ import |def \w+\(.*:\s*$|print\()`)
	numbers   = regexp.MustCompile(`^[-+.,;\seE0-9]*[0-9][-+.,;\seE0-9]*$`)
)

// CheckSource refuses a file that is plainly no program. Python takes much data for expressions, and would succeed without doing anything.
func CheckSource(path string, source []byte) error {
	switch kind := kindOf(path, bytes.TrimPrefix(source, []byte("\uFEFF"))); kind {
	case "":
		return nil
	case aNotebook:
		return fmt.Errorf("%s is a notebook; give it as a file whose name ends in .ipynb", path)
	default:
		return fmt.Errorf("%s is %s; give a Python script in UTF-8, and with --input any file that it reads or runs", path, kind)
	}
}

// kindOf returns "" for what may be a program.
func kindOf(path string, source []byte) string {
	var first json.RawMessage
	text, ending := bytes.TrimSpace(source), strings.ToLower(filepath.Ext(path))
	isJSON := json.NewDecoder(bytes.NewReader(text)).Decode(&first) == nil && (first[0] == '{' || first[0] == '[')
	switch {
	case bytes.IndexByte(source, 0) >= 0:
		return cmp.Or(otherKinds[ending], "a binary file, or text in UTF-16")
	case pythonShebang.Match(source), statement.Match(source) && !bytes.Contains(source, []byte("\n```")):
		return ""
	case isJSON && bytes.Contains(first, []byte(`"cells"`)):
		return aNotebook
	case isJSON && len(first) == len(text), numbers.Match(text):
		return cmp.Or(otherKinds[ending], "data")
	case ending != ".py" && shellShebang.Match(source):
		return otherLanguage
	}
	return otherKinds[ending]
}
