package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// mutant is one number in the machines' source.
type mutant struct {
	name       string
	file       string
	source     []byte
	start, end int
}

// with returns the file with the number changed, as by "+ 1".
func (m mutant) with(change string) []byte {
	return fmt.Appendf(nil, "%s((%s) %s)%s", m.source[:m.start], m.source[m.start:m.end], change, m.source[m.end:])
}

var (
	packages = []string{"internal/core/vm", "internal/core/cell", "internal/core/grid"}
	// pricing matches the functions that take a price or a size, and pricesIn the declarations that hold only those.
	pricing  = regexp.MustCompile(`^(charge|chargeEach|Charge|spend|alloc|Alloc|allocText|wordFuel|mapFloats|mapArray|unary|price|allocMatrix)$`)
	pricesIn = regexp.MustCompile(`^(extraFuel|missCost|searchCost|fieldCost|lookupFuel)$`)
)

// findMutants lists every named numeric constant that is not in an enumeration, and every number written in a price.
func findMutants() (mutants []mutant, err error) {
	for _, folder := range packages {
		files, err := filepath.Glob(filepath.Join(folder, "*.go"))
		if err != nil {
			return nil, err
		}
		for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			found, err := mutantsIn(file)
			if err != nil {
				return nil, err
			}
			mutants = append(mutants, found...)
		}
	}
	return mutants, nil
}

func mutantsIn(file string) (mutants []mutant, err error) {
	source, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	tree, err := parser.ParseFile(token.NewFileSet(), file, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	add := func(name string, e ast.Expr) {
		start := int(e.Pos() - tree.FileStart)
		if !slices.ContainsFunc(mutants, func(m mutant) bool { return m.start == start }) {
			mutants = append(mutants, mutant{tree.Name.Name + "." + name, file, source, start, int(e.End() - tree.FileStart)})
		}
	}
	owner, ordinal := "", 0
	addNumbers := func(node ast.Node) {
		for node := range ast.Preorder(node) {
			if number, ok := node.(*ast.BasicLit); ok && number.Kind == token.INT && number.Value != "0" {
				ordinal++
				add(fmt.Sprintf("%s#%d", owner, ordinal), number)
			}
		}
	}
	for node := range ast.Preorder(tree) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if owner, ordinal = node.Name.Name, 0; pricesIn.MatchString(owner) {
				addNumbers(node)
			}
		case *ast.CallExpr:
			if pricing.MatchString(lastName(node.Fun)) {
				addNumbers(node)
			}
		case *ast.GenDecl:
			for _, spec := range node.Specs {
				spec, ok := spec.(*ast.ValueSpec)
				for i := 0; ok && i < len(spec.Values); i++ {
					if name := spec.Names[i].Name; node.Tok == token.CONST && isNumber(spec.Values[i]) {
						add(name, spec.Values[i])
					} else if pricesIn.MatchString(name) {
						owner, ordinal = name, 0
						addNumbers(spec)
					}
				}
			}
		}
	}
	return mutants, nil
}

func lastName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	}
	return ""
}

// isNumber reports whether a constant is written with a number or a unit of time, and without iota.
func isNumber(e ast.Expr) (number bool) {
	for node := range ast.Preorder(e) {
		switch node := node.(type) {
		case *ast.BasicLit:
			number = number || node.Kind == token.INT || node.Kind == token.FLOAT
		case *ast.Ident:
			if number = number || node.Name == "time"; node.Name == "iota" {
				return false
			}
		}
	}
	return number
}
