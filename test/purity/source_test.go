package purity

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

// trusted are the outside packages of which everything may be used, except for what is in distrusted.
var trusted = strings.Fields(`
	bytes cmp container/heap crypto/sha256 encoding/base64 encoding/binary encoding/hex encoding/json errors hash iter
	math/big math/bits regexp slices sort strconv strings unicode/utf8 unsafe
	github.com/cespare/xxhash/v2 github.com/tidwall/btree go.starlark.net/resolve go.starlark.net/syntax
	google.golang.org/protobuf/encoding/protowire google.golang.org/protobuf/proto
	google.golang.org/protobuf/types/known/durationpb google.golang.org/protobuf/types/known/timestamppb`)

// allowed are single names from other packages. Those of math are exact by IEEE 754.
var allowed = strings.Fields(`
	fmt.Append fmt.Appendf fmt.Errorf fmt.Fprintf fmt.Sprint fmt.Sprintf fmt.Stringer maps.Clone runtime.Error
	io.EOF io.ErrUnexpectedEOF io.MultiWriter io.NewSectionReader io.ReadFull io.ReaderAt io.ReaderAt.ReadAt io.Writer io.Writer.Write
	math.Abs math.Ceil math.Copysign math.Float64bits math.Float64frombits math.Floor math.Frexp math.Inf math.IsInf math.IsNaN
	math.Ldexp math.Mod math.NaN math.Round math.RoundToEven math.Signbit math.Sqrt math.Trunc
	time.Duration time.Unix time.Time.Compare time.Time.UTC time.Time.UnixNano`)

// distrusted read a clock, or the processor's byte order.
var distrusted = []string{"timestamppb.Now", "binary.NativeEndian"}

// excused are uses that one file has been given, each with its reason.
var excused = map[string]string{
	"cell/program.go: sync.Mutex":                  "it guards a cache that is keyed by content",
	"cell/program.go: sync.Mutex.Lock":             "the same",
	"cell/program.go: sync.Mutex.Unlock":           "the same",
	"vm/library.go: a write to a package variable": "init builds the library through these functions",
	"study/times.go: time.Time.Date":               "it is called only on a time in UTC",
	"grid/agenda.go: time.Time.Format":             "the answer to a query is neither hashed nor saved",
}

type finding struct {
	at   token.Position
	what string
}

func (f finding) String() string { return fmt.Sprintf("%s:%d: %s", f.at.Filename, f.at.Line, f.what) }

// load returns those packages and all of this module's that they import.
func load(patterns ...string) ([]*packages.Package, error) {
	imports, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps | packages.NeedModule}, patterns...)
	if err != nil {
		return nil, err
	}
	var own []string
	for p := range packages.Postorder(imports) {
		if p.Module != nil && p.Module.Main {
			own = append(own, p.PkgPath)
		}
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax | packages.NeedModule}, own...)
	for _, p := range loaded {
		if len(p.Errors) > 0 {
			return nil, p.Errors[0]
		}
	}
	return loaded, err
}

// inspector checks the source of one package.
type inspector struct {
	*packages.Package
	findings []finding
}

func inspect(p *packages.Package) []finding {
	in := &inspector{Package: p}
	for _, name := range slices.Concat(p.IgnoredFiles, p.OtherFiles) {
		if !strings.HasSuffix(name, "_test.go") && !isHint(p, name) {
			in.findings = append(in.findings, finding{token.Position{Filename: name, Line: 1}, "code for only some platforms"})
		}
	}
	for _, file := range p.Syntax {
		if ast.IsGenerated(file) {
			continue
		}
		for _, decl := range file.Decls {
			fn, isFunc := decl.(*ast.FuncDecl)
			initialising := isFunc && fn.Recv == nil && fn.Name.Name == "init"
			for node := range ast.Preorder(decl) {
				in.checkNode(node)
				if !initialising {
					in.checkWrite(node)
				}
			}
		}
	}
	return in.findings
}

// isHint reports whether a file holds the instruction that asks for memory in advance, which has no result.
func isHint(p *packages.Package, file string) bool {
	return strings.HasSuffix(p.PkgPath, "/core/prefetch") &&
		slices.Contains([]string{"hint.go", "hint_other.go", "hint_amd64.s", "hint_arm64.s"}, filepath.Base(file))
}

func (in *inspector) report(node ast.Node, what string) {
	at := in.Fset.Position(node.Pos())
	if excused[in.Name+"/"+filepath.Base(at.Filename)+": "+what] == "" {
		in.findings = append(in.findings, finding{at, what})
	}
}

func (in *inspector) checkNode(node ast.Node) {
	switch n := node.(type) {
	case *ast.GoStmt:
		in.report(n, "a goroutine")
	case *ast.SelectStmt, *ast.ChanType:
		in.report(n, "a channel")
	case *ast.RangeStmt:
		if mayBeMap(in.TypesInfo.TypeOf(n.X)) {
			in.report(n, "iteration over a map")
		}
	case *ast.CallExpr:
		if to := in.TypesInfo.Types[n.Fun]; to.IsType() && isBasic(to.Type, types.Uintptr) && isBasic(in.TypesInfo.TypeOf(n.Args[0]), types.UnsafePointer) {
			in.report(n, "an address as a number")
		}
	case *ast.BasicLit:
		if n.Kind == token.STRING && strings.Contains(n.Value, "%p") {
			in.report(n, "an address as text")
		}
	case *ast.BinaryExpr:
		if t := in.TypesInfo.TypeOf(n); isBasic(t, types.Complex128) || isBasic(t, types.Complex64) {
			in.report(n, "complex arithmetic")
		}
	case *ast.Ident:
		in.checkUse(n)
	}
}

func (in *inspector) checkUse(id *ast.Ident) {
	object := in.TypesInfo.Uses[id]
	if object == nil || object.Pkg() == nil || strings.HasPrefix(object.Pkg().Path(), in.Module.Path+"/") {
		return
	}
	if _, constant := object.(*types.Const); constant {
		return
	}
	name := object.Pkg().Name() + "." + object.Name()
	if fn, ok := object.(*types.Func); ok {
		name = strings.NewReplacer("(", "", ")", "", "*", "", object.Pkg().Path(), object.Pkg().Name()).Replace(fn.FullName())
	}
	if slices.Contains(distrusted, name) || !slices.Contains(trusted, object.Pkg().Path()) && !slices.Contains(allowed, name) {
		in.report(id, name)
	}
}

// checkWrite finds state that the cells of one process would share.
func (in *inspector) checkWrite(node ast.Node) {
	var targets []ast.Expr
	switch n := node.(type) {
	case *ast.AssignStmt:
		targets = n.Lhs
	case *ast.IncDecStmt:
		targets = []ast.Expr{n.X}
	}
	for _, target := range targets {
		if v, ok := in.TypesInfo.Uses[in.rootOf(target)].(*types.Var); ok && v.Kind() == types.PackageVar {
			in.report(target, "a write to a package variable")
		}
	}
}

// rootOf returns the variable in an expression such as a.b[i].c, or nil.
func (in *inspector) rootOf(e ast.Expr) *ast.Ident {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		return e
	case *ast.SelectorExpr:
		if in.TypesInfo.Selections[e] == nil {
			return e.Sel // a qualified name
		}
		return in.rootOf(e.X)
	case *ast.IndexExpr:
		return in.rootOf(e.X)
	case *ast.StarExpr:
		return in.rootOf(e.X)
	}
	return nil
}

// mayBeMap also looks into the constraint of a type parameter.
func mayBeMap(t types.Type) bool {
	switch t := t.Underlying().(type) {
	case *types.Map:
		return true
	case *types.Interface:
		return slices.ContainsFunc(slices.Collect(t.EmbeddedTypes()), mayBeMap)
	case *types.Union:
		return slices.ContainsFunc(slices.Collect(t.Terms()), func(term *types.Term) bool { return mayBeMap(term.Type()) })
	}
	return false
}

func isBasic(t types.Type, kind types.BasicKind) bool {
	if t == nil {
		return false
	}
	basic, ok := t.Underlying().(*types.Basic)
	return ok && basic.Kind() == kind
}
