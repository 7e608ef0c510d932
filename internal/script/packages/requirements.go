package packages

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/reprise-grid/reprise/internal/platform/usertext"
	"github.com/reprise-grid/reprise/python"
)

const (
	// maxRequirements bounds those of a job, and the versions in its Lock.
	maxRequirements = 1000
	// maxLineBytes has room for 400 hashes, and maxBytes leaves room in a job's arguments.
	maxLineBytes, maxBytes = 32 << 10, 512 << 10
	maxIncluded            = 100
)

const (
	namePattern    = `[A-Za-z0-9](?:[A-Za-z0-9._-]*[A-Za-z0-9])?`
	versionPattern = `[A-Za-z0-9][A-Za-z0-9.!+_-]*`
	boundPattern   = `(?:===?|[~!<>]=|[<>]) *` + versionPattern + `\*? *`
	operandPattern = `(?:[a-z_.]+|'[\w .,+*-]*'|"[\w .,+*-]*")`
	testPattern    = `[( ]*` + operandPattern + ` *(?:===?|[~!<>]=|[<>]| in | not +in ) *` + operandPattern + `[) ]*`
)

var (
	// requirementLine is a requirement of PEP 508 that names no URL, and then its hashes.
	requirementLine = regexp.MustCompile(`^(` + namePattern + `) *(\[[\w ,.-]*\])? *\(? *((?:` + boundPattern + `,? *)*)\)? *` +
		`(;` + testPattern + `(?:(?:and|or)` + testPattern + `)*)?((?: +--hash[= ]sha(?:256|384|512):[0-9a-f]{64,128})*)$`)
	archiveName = regexp.MustCompile(`(?i)\.(whl|zip|tar|tgz|gz|bz2|xz|zst|egg)$`)
	separators  = regexp.MustCompile(`[-_.]+`)
	hash        = regexp.MustCompile(`sha\d+:[0-9a-f]+`)
	comment     = regexp.MustCompile(`(^|\s)#.*`)
	included    = regexp.MustCompile(`^(?:-r *|--requirement[= ] *)([^:]+)$`)
	// inlineBlock is as PEP 723 defines it.
	inlineBlock = regexp.MustCompile(`(?m)^# /// script[ \t]*\n((?:#(?: .*)?\n)*?)# ///[ \t]*$`)
	inlineStart = regexp.MustCompile(`(?m)^# ?`)
)

// clientExtra returns what one of the client's needs. A script gets the client itself from the command that runs it.
func clientExtra(name string) []string {
	var file struct {
		Project struct {
			Extras map[string][]string `toml:"optional-dependencies"`
		}
	}
	_ = toml.Unmarshal(python.Project, &file) // Then it has no extras.
	return file.Project.Extras[name]
}

const clientName = "reprise"

// requirement has a name in its normal form, which uv cannot take for a file's.
type requirement struct {
	name, extras, bounds, marker string
	hashes                       []string
}

func normal(name string) string { return strings.ToLower(separators.ReplaceAllString(name, "-")) }

// parse does not repeat a line that it refuses, which may have a password.
func parse(line string) (requirement, error) {
	if len(line) > maxLineBytes {
		return requirement{}, fmt.Errorf("it is longer than %d bytes", maxLineBytes)
	}
	parts := requirementLine.FindStringSubmatch(line)
	switch {
	case parts != nil && !archiveName.MatchString(parts[1]):
		return requirement{normal(parts[1]), parts[2], strings.ReplaceAll(parts[3], " ", ""), strings.TrimSpace(parts[4]), hash.FindAllString(parts[5], -1)}, nil
	case strings.HasPrefix(line, "-"):
		option := strings.FieldsFunc(line, func(r rune) bool { return r != '-' && (r < 'a' || r > 'z') })[0]
		if !strings.HasPrefix(option, "--") {
			option = option[:min(len(option), 2)]
		}
		return requirement{}, fmt.Errorf("the option %.30s is not allowed, as packages come only as wheels from the operator's index; remove it", option)
	case parts != nil || strings.ContainsAny(line, `/\@`) || strings.HasPrefix(line, "."):
		return requirement{}, errors.New("a URL or a path is not allowed, as packages come only from the operator's index; name one that is there, or put your code beside the script")
	}
	return requirement{}, errors.New("it is no requirement; write one such as numpy, or scipy>=1.14")
}

func named(name string) func(requirement) bool {
	return func(r requirement) bool { return r.name == name }
}

// bare has no hashes.
func (r requirement) bare() string {
	return strings.TrimSpace(r.name + r.extras + r.bounds + " " + r.marker)
}

func (r requirement) String() string {
	return strings.Join(append([]string{r.bare()}, r.hashes...), " --hash=")
}

func parseAll(lines []string) (all []requirement, _ error) {
	if len(lines) > maxRequirements {
		return nil, fmt.Errorf("there are %d requirements, and the limit is %d", len(lines), maxRequirements)
	}
	for i, line := range lines {
		r, err := parse(line)
		if err != nil {
			return nil, fmt.Errorf("requirement %d: %w", i+1, err)
		}
		all = append(all, r)
	}
	return all, nil
}

// Requirements are lines in a normal form. The zero value has none.
type Requirements []string

func (all *Requirements) add(line string) error {
	r, err := parse(strings.TrimSpace(strings.ReplaceAll(line, "\t", " ")))
	if err != nil {
		return err
	}
	lines := []string{r.String()}
	if r.name == clientName {
		lines = nil
		for _, extra := range strings.FieldsFunc(r.extras, func(r rune) bool { return strings.ContainsRune("[], ", r) }) {
			needed := clientExtra(extra)
			if needed == nil {
				return fmt.Errorf("reprise has no extra %q", extra)
			}
			for _, each := range needed {
				lines = append(lines, strings.TrimSpace(each+" "+r.marker))
			}
		}
	}
	for _, each := range lines {
		if !slices.Contains(*all, each) {
			*all = append(*all, each)
		}
	}
	size := 0
	for _, each := range *all {
		size += len(each)
	}
	if len(*all) > maxRequirements || size > maxBytes {
		return fmt.Errorf("a job may have %d requirements, of %d KiB in all; leave out hashes, as the job records its own", maxRequirements, maxBytes>>10)
	}
	return nil
}

// AddFile reads one in pip's format, and those that it includes with -r.
func (all *Requirements) AddFile(path string) error { return all.addFile(path, map[string]bool{}) }

func (all *Requirements) addFile(path string, seen map[string]bool) error {
	if seen[filepath.Clean(path)] {
		return nil
	} else if seen[filepath.Clean(path)] = true; len(seen) > maxIncluded {
		return fmt.Errorf("over %d files are included", maxIncluded)
	}
	text, err := usertext.ReadFile(path)
	if err != nil {
		return err
	}
	var whole strings.Builder
	for n, line := range strings.Split(text+"\n", "\n") {
		line, goesOn := strings.CutSuffix(strings.TrimSpace(comment.ReplaceAllString(line, "")), `\`)
		if whole.WriteString(line + " "); goesOn {
			continue
		}
		line = strings.TrimSpace(whole.String())
		whole.Reset()
		if other := included.FindStringSubmatch(line); other != nil && filepath.IsAbs(other[1]) {
			err = all.addFile(other[1], seen)
		} else if other != nil {
			err = all.addFile(filepath.Join(filepath.Dir(path), other[1]), seen)
		} else if line != "" {
			err = all.add(line)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, n+1, err)
		}
	}
	return nil
}

// metadata is what a script's block says.
type metadata struct {
	Python       string `toml:"requires-python"`
	Dependencies []string
	Tool         struct {
		UV struct{ Sources map[string]any }
	}
}

func metadataOf(source string) (blocks []metadata, _ error) {
	for _, block := range inlineBlock.FindAllStringSubmatch(usertext.Clean(source), -1) {
		var said metadata
		if err := toml.Unmarshal([]byte(inlineStart.ReplaceAllString(block[1], "")), &said); err != nil {
			problem, _, _ := strings.Cut(err.Error(), " into struct field") // The rest names Go's types.
			return nil, fmt.Errorf("its `# /// script` block cannot be read (%s); write it as in `# dependencies = [\"numpy\"]`", problem)
		}
		blocks = append(blocks, said)
	}
	return blocks, nil
}

// AddInline reads the dependencies in a script's block of metadata, if it has one.
func (all *Requirements) AddInline(source string) error {
	blocks, err := metadataOf(source)
	for _, metadata := range blocks {
		elsewhere := map[string]bool{}
		for name := range metadata.Tool.UV.Sources {
			elsewhere[normal(name)] = normal(name) != clientName
		}
		for n, line := range metadata.Dependencies {
			if r, _ := parse(strings.TrimSpace(line)); elsewhere[r.name] { // The index may have a stranger's package of that name.
				return fmt.Errorf("its `# /// script` block has another source for %s, and packages come only from the operator's index", r.name)
			} else if err := all.add(line); err != nil {
				return fmt.Errorf("dependency %d of its `# /// script` block: %w", n+1, err)
			}
		}
	}
	return err
}

// Brief returns the first few for a reader, without their hashes.
func (all Requirements) Brief() string {
	var lines []string
	for _, line := range all {
		if r, err := parse(line); err == nil {
			lines = append(lines, r.bare())
		}
	}
	return someOf(lines)
}

func someOf(lines []string) string {
	const most = 8
	if len(lines) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(lines[:most], ", "), len(lines)-most)
	}
	return strings.Join(lines, ", ")
}

// After returns what a script needs that goes on from a job with those requirements and that lock. It keeps the job's versions,
// but of the packages of which it asks something new.
func (all Requirements) After(recorded []string, lock Lock) (merged Requirements) {
	named := map[string]bool{}
	for _, line := range all {
		if r, err := parse(line); err == nil && !slices.Contains(recorded, line) {
			named[r.name], merged = true, append(merged, line)
		}
	}
	if merged == nil {
		return recorded
	} else if lock != nil {
		recorded = lock.Versions()
	}
	for _, line := range recorded {
		if r, _ := parse(line); !named[r.name] { // Whoever installs it refuses a bad one.
			merged = append(merged, line)
		}
	}
	return merged
}
