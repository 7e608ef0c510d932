package vm

import (
	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

// A global that is assigned once, unconditionally, to a number or a string is a
// constant for all the code after that statement, none of which can run before it.

func globalOf(e syntax.Node) (int, bool) {
	if id, ok := e.(*syntax.Ident); ok {
		if binding, ok := id.Binding.(*resolve.Binding); ok && binding.Scope == resolve.Global {
			return binding.Index, true
		}
	}
	return 0, false
}

// findSoleAssignments notes the statements that could define such constants.
func (c *compiler) findSoleAssignments(file *syntax.File) {
	c.assignments = make([]int, len(c.program.globals))
	countTargets := func(node syntax.Node) bool {
		if global, ok := globalOf(node); ok {
			c.assignments[global]++
		}
		return true
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.AssignStmt:
			syntax.Walk(node.LHS, countTargets)
		case *syntax.ForStmt:
			syntax.Walk(node.Vars, countTargets)
		case *syntax.DefStmt:
			countTargets(node.Name)
			return false
		}
		return true
	})
	for _, s := range file.Stmts {
		if s, ok := s.(*syntax.AssignStmt); ok {
			c.unconditional[s] = true
		}
	}
}

// noteConstant is told of each assignment of an expression, once it is compiled.
func (f *functionCompiler) noteConstant(s *syntax.AssignStmt, target, value syntax.Expr) {
	if global, ok := globalOf(target); ok && f.unconditional[s] && f.assignments[global] == 1 {
		if l, ok := f.literal(value); ok && (l.kind == KindInt || l.kind == KindFloat || l.kind == KindString) {
			f.known[global] = l
		}
	}
}
