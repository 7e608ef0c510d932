package workspace

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// changesFiles matches the calls that write, rename or remove.
var changesFiles = regexp.MustCompile(`^(os|unix|syscall)\.(Remove|Rename|Rmdir|Unlink|WriteFile|Create|Truncate|Link|Symlink|Mkdir|L?[cC]h(mod|own|times)|Utimes|O_(WRONLY|RDWR))` +
	`|^replace\.|^process\.WriteFile|^(workspace\.)?RemoveAll$|^(writeCopy|copyFile|linkOrCopy|setTime|giveTo)$`)

// mayChange has the functions outside userfolder.go that make such calls, by what they change.
var mayChange = map[string]string{
	"the cache":                           "Open find keepSigns takeWord save add takeContents touch forgetSigns Forget takeOver cutLifeline lockPublishing lock isRunning",
	"a copy, before its script begins":    "fill build unpack dressFolders addStandIn borrow",
	"what Reprise itself put into a copy": "dropStandIns replaceFile",
	"what their callers name":             "writeCopy copyFile linkOrCopy setTime giveTo RemoveAll",
	"free names":                          "write date runFromCopy",
	"what the script itself asks for":     "answerOfFiles",
}

func TestOnlyOneFileChangesAUsersFolder(t *testing.T) {
	allowed := map[string]bool{}
	for _, names := range mayChange {
		for name := range strings.FieldsSeq(names) {
			allowed[name] = true
		}
	}
	paths, err := filepath.Glob("*.go")
	check(t, err)
	for _, path := range append(paths, "../site.go", "../folder.go") {
		if path == "userfolder.go" || strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		check(t, err)
		for _, each := range file.Decls {
			if function, is := each.(*ast.FuncDecl); is && !allowed[function.Name.Name] {
				ast.Inspect(function, func(node ast.Node) bool {
					if name := nameOf(node); changesFiles.MatchString(name) {
						t.Errorf("%s in %s uses %s; a user's folder is changed only through userfolder.go", function.Name, path, name)
					}
					return true
				})
			}
		}
	}
}

func nameOf(node ast.Node) string {
	switch it := node.(type) {
	case *ast.Ident:
		return it.Name
	case *ast.SelectorExpr:
		return nameOf(it.X) + "." + it.Sel.Name
	}
	return ""
}
