package cell

import (
	"fmt"
	"sync"

	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/core/starts"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Compile is CompileUnder with the latest rules.
func Compile(filename string, source []byte) (program *journalpb.Program, hash []byte, err error) {
	return CompileUnder(rules.Latest(), filename, source)
}

// CompileUnder turns a source file into a program for a submission, and returns the hash that names it.
// The program starts only once those rules are in force. An error is a *vm.CompileError, with file, line and column.
func CompileUnder(set rules.Set, filename string, source []byte) (program *journalpb.Program, hash []byte, err error) {
	compiled, err := vm.Compile(set, filename, source, hostNames(set))
	if err != nil {
		return nil, nil, err
	}
	if !compiled.Defines("main") {
		return nil, nil, &vm.CompileError{
			Pos: vm.Position{File: filename, Line: 1, Col: 1}, Message: `the program has no main; add "def main(args):"`,
		}
	}
	program = &journalpb.Program{Filename: filename, Source: string(source), Bytecode: compiled.Encode()}
	return program, starts.ProgramHash(program), nil
}

// Program is bytecode, which is decoded when a cell first needs it. It is safe for concurrent use.
type Program struct {
	bytecode string

	mu       sync.Mutex
	compiled *vm.Program
	// err says why the bytecode cannot run. A cell that is started with it fails.
	err error
}

const (
	// decodeFuel is about the time that decoding takes for each byte. It is not charged.
	decodeFuel = 45
	// decodedBytes is about the memory that each byte then takes: from 7 to 13, as measured.
	decodedBytes = 10
)

// Footprint returns about how much memory the program takes once it is decoded.
// No cell's Footprint includes it, as many cells may share it.
func (p *Program) Footprint() int64 { return int64(len(p.bytecode)) * decodedBytes }

// decodeUnder is decode for a job that starts. Whether that fails depends on the rules in force, and not on this release.
func (p *Program) decodeUnder(inForce rules.Set) error {
	if err := vm.CheckVersion(p.bytecode, inForce); err != nil {
		return fmt.Errorf("decoding the program: %w", err)
	}
	return p.decode()
}

// decode sets compiled or err, for good. The largest programs take a quarter of a second.
func (p *Program) decode() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.compiled == nil && p.err == nil {
		if p.compiled, p.err = vm.DecodeProgram([]byte(p.bytecode)); p.err != nil {
			p.err = fmt.Errorf("decoding the program: %w", p.err)
		}
	}
	return p.err
}

// Bytecode returns the bytes that the program was decoded from.
func (p *Program) Bytecode() string { return p.bytecode }

// Provide gives the cell the program that its start, which is its next input, only names.
func (c *Cell) Provide(program *Program) {
	if !c.live {
		c.program = program
	}
}

// maxCachedBytes bounds the footprints in a Programs. Cells hold their own programs, so
// forgetting them costs only decoding again.
const maxCachedBytes = 64 << 20

// Programs lets cells share decoded programs. It is keyed by the bytecode
// itself, so what it holds changes no result. The zero value is ready, and is
// safe for concurrent use.
type Programs struct {
	mu      sync.Mutex
	decoded map[string]*Program
	bytes   int64
}

// Decode returns the program with that bytecode, if it can run.
func (ps *Programs) Decode(bytecode []byte) (*Program, error) {
	p := ps.Get(bytecode)
	if err := p.decode(); err != nil {
		return nil, err
	}
	return p, nil
}

// Get returns the program with that bytecode, whether or not it can run.
func (ps *Programs) Get(bytecode []byte) *Program { return programIn(ps, bytecode) }

// Recall is Get for what Program.Bytecode returned.
func (ps *Programs) Recall(bytecode string) *Program { return programIn(ps, bytecode) }

// Forget has later cells decode their programs again.
func (ps *Programs) Forget() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.decoded = nil
}

func programIn[T string | []byte](ps *Programs, bytecode T) *Program {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.decoded[string(bytecode)]; p != nil {
		return p
	}
	if ps.decoded == nil || ps.bytes > maxCachedBytes {
		ps.decoded, ps.bytes = make(map[string]*Program), 0
	}
	p := &Program{bytecode: string(bytecode)}
	ps.decoded[p.bytecode] = p
	ps.bytes += p.Footprint()
	return p
}
