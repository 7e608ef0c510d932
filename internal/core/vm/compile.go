package vm

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"

	"github.com/reprise-grid/reprise/internal/core/rules"
)

var dialect = &syntax.FileOptions{Set: true, While: true, TopLevelControl: true, GlobalReassign: true, Recursion: true}

// Compile translates Starlark source, which may call the named host functions.
// Its error is a *CompileError.
func Compile(under rules.Set, filename string, source []byte, hostNames []string) (*Program, error) {
	isHost := func(name string) bool { return slices.Contains(hostNames, name) }
	return compile(under, filename, source, isHost, func(name string) bool {
		return !strings.HasPrefix(name, "_") && !libraryValue(under, name).IsAbsent()
	})
}

func compile(under rules.Set, filename string, source []byte, isHost, isLibrary func(string) bool) (*Program, error) {
	c := &compiler{
		program: &Program{rules: under, filename: filename}, literals: map[literal]int{}, names: map[string]int{}, unconditional: map[*syntax.AssignStmt]bool{}, known: map[int]literal{},
		disguises: map[place]disguise{}, formats: map[place]string{},
	}
	if file := c.parse(source, isHost, isLibrary); c.err == nil {
		module := file.Module.(*resolve.Module)
		for _, global := range module.Globals {
			c.program.globals = append(c.program.globals, global.First.Name)
		}
		c.findSoleAssignments(file)
		c.function(&resolve.Function{
			Name: "<toplevel>", Pos: syntax.MakePosition(nil, 1, 1), Body: file.Stmts, Locals: module.Locals,
		})
	}
	if c.err != nil {
		return nil, c.err
	}
	if err := c.program.link(); err != nil {
		panic(err) // the resolver accepted only names that the library has
	}
	return c.program, nil
}

// compiler holds what the functions of one file share. After an error it
// carries on, and its output is discarded.
type compiler struct {
	program  *Program
	literals map[literal]int
	names    map[string]int
	err      *CompileError

	assignments   []int // to each global
	unconditional map[*syntax.AssignStmt]bool
	known         map[int]literal // the globals that are constants by now

	disguises map[place]disguise
	formats   map[place]string // of the f-strings
}

func (c *compiler) errorf(pos syntax.Position, format string, args ...any) {
	if c.err == nil {
		where := Position{c.program.filename, max(1, int(pos.Line)), max(1, int(pos.Col))}
		c.err = &CompileError{where, abbreviate(fmt.Sprintf(format, args...), maxMessageBytes)}
	}
}

func (c *compiler) parse(source []byte, isHost, isLibrary func(string) bool) *syntax.File {
	if len(source) > MaxSourceBytes {
		c.errorf(syntax.Position{}, "the source has %d bytes; the limit is %d, so pass large data as an argument",
			len(source), MaxSourceBytes)
		return nil
	}
	// The scanner reads CRLF itself. It would open the file if given no text.
	text := string(bytes.TrimPrefix(source, []byte("\uFEFF")))
	if strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff") {
		c.errorf(syntax.Position{}, "the source is UTF-16; save it as UTF-8")
		return nil
	}
	// The scanner would take a NUL for the end of the file, and drop the rest.
	if before, _, found := strings.Cut(text, "\x00"); found {
		line, column := strings.Count(before, "\n")+1, len([]rune(before[strings.LastIndexByte(before, '\n')+1:]))+1
		c.errorf(syntax.MakePosition(nil, int32(line), int32(column)), `the source has a NUL byte; save it as UTF-8, or in a string write \x00`)
		return nil
	}
	scanned := c.prescan(text)
	if c.err != nil {
		return nil
	}
	file, err := dialect.Parse(c.program.filename, string(scanned), 0)
	if err != nil {
		problem, _ := errors.AsType[syntax.Error](err)
		c.errorf(problem.Pos, "%s", advised(problem.Msg))
		return nil
	}
	if c.checkTree(file); c.err != nil {
		return nil
	}
	// The resolver looks for a misspelling of every unknown name among all the
	// known ones, which is quadratic, so only the first is left unknown.
	foundUnknown := false
	err = resolve.File(file, func(name string) bool {
		if isHost(name) || isLibrary(name) {
			return isHost(name)
		}
		first := !foundUnknown
		foundUnknown = true
		return !first
	}, isLibrary)
	if problems, ok := errors.AsType[resolve.ErrorList](err); ok {
		c.errorf(problems[0].Pos, "%s", problems[0].Msg)
	}
	return file
}

// checkTree undoes disguises, and bounds the recursion of the passes that follow. The parser bounds
// its own, but builds chains such as 1+1+... in a loop.
func (c *compiler) checkTree(file *syntax.File) {
	// The resolver records each name in every scope around its use, so their
	// depth has a tighter limit. scopes has that depth for each open node.
	scopes := []int{0}
	syntax.Walk(file, func(node syntax.Node) bool {
		if node == nil {
			scopes = scopes[:len(scopes)-1]
			return true
		}
		if c.err != nil {
			return false
		}
		c.undisguise(node)
		scope := scopes[len(scopes)-1]
		switch node := node.(type) {
		case *syntax.DefStmt, *syntax.LambdaExpr:
			scope++
		case *syntax.LoadStmt:
			c.errorf(node.Load, "load is not supported: a job is one file, and the library is built in")
		case *syntax.Ident:
			if len(node.Name) > MaxNameBytes {
				c.errorf(node.NamePos, "a name has %d bytes; the limit is %d", len(node.Name), MaxNameBytes)
			}
		case *syntax.Comprehension:
			if scope++; len(node.Clauses) > MaxNesting {
				c.errorf(node.Lbrack, "a comprehension has more than %d clauses", MaxNesting)
			}
		}
		if scope > maxScopes {
			c.errorf(syntax.Start(node), "functions and comprehensions are nested more than %d deep", maxScopes)
		}
		if scopes = append(scopes, scope); len(scopes) > MaxNesting {
			c.errorf(syntax.Start(node), "nested more than %d deep; split the expression or the elif chain", MaxNesting)
		}
		return true
	})
}

// constant returns the operand for a literal.
func (c *compiler) constant(l literal) int32 {
	return ^int32(intern(c.literals, &c.program.literals, l))
}

func (c *compiler) name(name string) int { return intern(c.names, &c.program.names, name) }

func intern[T comparable](indexes map[T]int, list *[]T, item T) int {
	i, ok := indexes[item]
	if !ok {
		i = len(*list)
		indexes[item] = i
		*list = append(*list, item)
	}
	return i
}

// maxCaptures bounds the work and size of closures nested in closures.
const maxCaptures = 255

// function compiles fn and returns its number.
func (c *compiler) function(fn *resolve.Function) int32 {
	p := &proto{name: fn.Name, keywordOnly: fn.NumKwonlyParams, varargs: fn.HasVarargs, kwargs: fn.HasKwargs}
	index := len(c.program.protos)
	c.program.protos = append(c.program.protos, p)
	for _, param := range fn.Params {
		if _, starred := param.(*syntax.UnaryExpr); !starred {
			p.params++
		}
		if _, optional := param.(*syntax.BinaryExpr); optional {
			p.defaults = 1
		}
	}
	p.defaults *= p.params
	if p.params > maxParams || len(fn.FreeVars) > maxCaptures {
		c.errorf(fn.Pos, "a function can have %d parameters and use %d variables of enclosing functions", maxParams, maxCaptures)
	}
	for _, free := range fn.FreeVars {
		from := int32(free.Index)
		if free.Scope == resolve.Free {
			from = ^from
		}
		p.captures = append(p.captures, capture{free.First.Name, from})
	}

	f := &functionCompiler{compiler: c, proto: p, pos: fn.Pos, assigned: make([]bool, len(fn.Locals))}
	f.temps(len(fn.Locals))
	for i, local := range fn.Locals {
		p.locals = append(p.locals, local.First.Name)
		f.assigned[i] = i < p.params+count(p.varargs)+count(p.kwargs)
		if local.Scope == resolve.Cell {
			f.emit(opMakeCell, int32(i), 0, 0)
		}
	}
	f.statements(fn.Body)
	f.emit(opReturn, 0, f.none(), 0)
	return int32(index)
}
