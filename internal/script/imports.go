package script

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// imports matches an import statement with its further lines, a call of import_module, or a notebook's line that runs a module.
	imports = regexp.MustCompile(`(?m)(?:^|[:;\r\x{feff}])[ \t]*(?:from[ \t.][^\n#]*?)?\bimport\b(?:\\\r?\n|\((?:#.*|[^)#])*\)|[^\n#])*|import_module\([^)]*\)|^[ \t]*(?:%(?:run|load_ext|aimport)|%time(?:it)? +(?:from|import)|![ \t]*python3?) .*`)
	// runs matches a notebook's line that runs a file, whose name need not be a module's.
	runs = regexp.MustCompile(`(?m)^[ \t]*(?:%run|![ \t]*python3?)(?: +-\S+)* +(?:["']([^"'\n]+\.(?:py|ipynb))["']|(\S+\.(?:py|ipynb))\s)`)
	word = regexp.MustCompile(`[\pL_][\pL\pN_]*`)
	// dotted matches a module's name, and plainImport the two halves of an import statement.
	dotted      = regexp.MustCompile(`[\pL_][\pL\pN_]*(?:[ \t]*\.[ \t]*[\pL_][\pL\pN_]*)*`)
	plainImport = regexp.MustCompile(`(?s)(?:\bfrom\b(.*?))?\bimport\b(.*)`)
	quoted      = regexp.MustCompile(`"[^"]*"|'[^']*'`)
	// field matches what an f-string computes, and relative a call of import_module with a name and its package.
	field    = regexp.MustCompile(`\{[^{}]*\}`)
	relative = regexp.MustCompile(`import_module\(\s*["'](\.[^"'{]*)["']\s*,\s*(?:package\s*=\s*)?["']([^"'{]*)["'][\s,]*\)`)
	magic    = regexp.MustCompile(`^\s*[%!]\s*\w+`)
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n;")
	// asides matches what stands among an import's modules and names none.
	asides = regexp.MustCompile(`#.*|\bas\s+[\pL\pN_]+`)
)

// modulesOf returns the dotted names that a match of imports may load, each in its parts. No other file may be recorded, as it may be secret.
func modulesOf(statements string) (modules [][]string) {
	for statement := range strings.SplitSeq(asides.ReplaceAllString(lineEnds.Replace(statements), ""), ";") {
		halves := plainImport.FindStringSubmatch(statement)
		switch {
		case halves != nil:
			for _, name := range append(dotted.FindAllString(halves[2], -1), "") { // A star names only the package.
				modules = append(modules, word.FindAllString(halves[1]+" "+name, -1))
			}
		case strings.Contains(statement, "import_module("):
			modules = append(modules, computedModules(statement)...)
		case magic.MatchString(statement): // Other words are a program's arguments.
			words := slices.DeleteFunc(strings.Fields(magic.ReplaceAllString(statement, "")), func(each string) bool { return each[0] == '-' })
			for i, each := range words {
				if i == 0 || strings.HasSuffix(each, ".py") || strings.HasSuffix(words[i-1], ",") {
					modules = append(modules, word.FindAllString(each, -1))
				}
			}
		}
	}
	return modules
}

// maxTexts bounds the texts of one call that are tried in pairs.
const maxTexts = 32

// computedModules returns what a call of import_module may load. Each of its texts may be the name, a package of another, or one of its parts in turn.
func computedModules(call string) (modules [][]string) {
	if both := relative.FindStringSubmatch(call); both != nil {
		return [][]string{word.FindAllString(both[2]+both[1], -1)}
	}
	texts := quoted.FindAllString(call, -1)
	for _, computed := range field.FindAllString(strings.Join(texts, " "), -1) {
		texts = append(texts, quoted.FindAllString(computed, -1)...)
	}
	for i, text := range texts {
		parts := word.FindAllString(field.ReplaceAllString(text, "."), -1)
		rest := strings.Join(texts[i:min(len(texts), i+maxTexts)], ".")
		modules = append(modules, parts, word.FindAllString(field.ReplaceAllString(rest, "."), -1))
		for j, other := range texts[:min(len(texts), maxTexts)] {
			if i != j {
				modules = append(modules, slices.Concat(word.FindAllString(field.ReplaceAllString(other, "."), -1), parts))
			}
		}
	}
	return modules
}
