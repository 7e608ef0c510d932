# Running the circuits that Qiskit really exports

Timings are from one core of an AMD EPYC virtual machine.

## The problem

Researchers bring OpenQASM from Qiskit, and Qiskit's exports are not what either specification describes. We
printed exports from Qiskit 2.5.2 before writing the parser, and found:

| Export | Consequence |
|---|---|
| Version 2 calls `sx`, `p`, `cp`, `rzz` and `c3sqrtx` without defining them. Version 3 defines `rzz` itself, unless it is a basis gate. | All standard gates are always in scope, and a circuit's definition takes precedence. Includes do nothing. |
| `rx(_loop_i_0/2)` with an integer loop variable | Division in gate arguments is real. Elsewhere it is integer, as Qiskit's classical expressions need. |
| `gate cx c, t { ctrl @ U(pi, 0, pi) c, t; }` | `U` has Qiskit's phase: that is the one for which this definition is `cx`. |
| `gate initialize(...) q0 { reset q0; ... }` | `reset` is allowed inside a gate. |
| `switch_dummy = c;`, `stretch`, `box[10ns]`, `abs`, `sign`, `let a = {_bit0, _bit1};` | Supported. |
| `range(3, 0, -1)` becomes `[3:-1:-1]` | The text means two more passes than the circuit. We follow the text, because a circuit written by hand would mean it, and the manual warns of it. |

## One kind of gate, one flat list

Every gate expands to one-qubit matrices with controls, and control flow to jumps. That leaves the simulator one
kernel of ten lines. `ctrl` adds a bit to a mask, `inv` reverses a list, and noise has one place to go. The price:
a fractional `pow` of a gate with several targets is refused, and a gate's argument cannot depend on a measurement.
We saw Qiskit export neither. Dense matrices for each gate, or interpreting the syntax tree for each shot, would
lift those two limits; we built neither.

Qubits get a place in the state only when a gate touches them. Counting measured qubits as well would have refused
`measure_all` on a 127-qubit layout.

## Checking against Qiskit

`internal/device/quantum/testdata/generate.py` computes answers from Qiskit's circuit objects, never from the
text. With 100 seeds it made 6,900 circuits and 13,780 exports, and all match within 5 × 10⁻¹⁰ in total variation.
One seed (138 exports) is kept as a fixture. It found two wrong guesses:

- We thought that complex arguments (`state_preparation(0.3+0.5j, ...)`, which the gate then ignores) came only in
  version 2. Version 3 has them too.
- We knew that `θ[0]` becomes `_θ_0_`, but not that a parameter named `x` becomes `x_0`, because a gate has its
  name. Inputs now answer to both spellings.

Probabilities cannot see a gate's global phase, so a separate test controls the composite gates of the library.

## Exact probabilities: merge branches

Following each measurement result separately is exponential as soon as a loop has two ways to go round again.

| Circuit, on 3 qubits | Separate branches | Merged |
|---|---|---|
| `while (c != 7) { reset q; h q; c = measure q; }` | refused at the work limit, after 2.3 s | 0.01 s |
| 200 rounds of `h`, `measure`, `reset` | refused, after 2.7 s | 0.01 s |

So branches advance together, lowest operation first, and those with equal bits and equal states (up to phase) are
joined. A density matrix would merge all of them, but squares the memory: 12 qubits instead of 24.

## Sampling: most shots have no error

At the default rates most shots of a short circuit have no gate error, and so end in one state. The sampler draws
the position of a shot's first error. If there is none, it samples a table made once. Otherwise it runs the shot
with that error forced, which gives the same distribution. Circuits that measure mid-way run every shot in full.

| 1,024 noisy shots of a GHZ state | Every shot in full | With the table |
|---|---|---|
| 2 qubits | 0.22 ms | 0.11 ms |
| 10 qubits | 21.6 ms | 0.37 ms |
| 16 qubits | 1,978 ms | 37 ms |

(`go test ./internal/device/quantum -bench Sample`.) Splitting the shot count binomially at each branch would help
dynamic circuits too, but yields shots in groups, not in an order that can be streamed.

## Other tools' circuits

Braket's and Quantinuum's gates are always in scope, like Qiskit's. A test compares each with its matrix: Braket's from its default
simulator, phase included, and Quantinuum's from pytket's `hqslib1.inc`, its tests and PECOS, which fix them only up to a global phase. Reading those showed three traps:

- `hqslib1.inc` reuses Qiskit's names, but its `cu3` lacks a phase on the control and its `c3sqrtx` is the inverse. Treating the
  include as a no-op would have given wrong answers, so those two are refused under it.
- `gpi`, `ms` and `zz` take radians at Braket, and turns at IonQ. A circuit that declares one `opaque` is not Braket's, and is refused.
- Quantinuum's `a = b ^ c` is exclusive or, where version 2 otherwise means a power. Its assignments are refused by name.

Unknown pragmas are refused, not ignored: Braket's `unitary` and `noise` change the result.

A `def` is expanded in place, which keeps the one flat list. Its operations come before those of the expression that calls it, so a
call after `&&` would run when it should not, and is refused. One that emits nothing and returns a constant can give a gate's argument.

## Limits

17,000 gates on 22 qubits were refused only after 61 s of simulating the first 16,384. Refusing by the length of the list would
also refuse circuits whose long branches are never taken. So each operation knows the least work that remains after it, and a run
stops when what it has spent plus that passes the limit. A `while` loop hid its length from that, so a circuit with one is first followed without
any qubits, until it reads a measured bit. Only a loop that a measurement steers still runs until the limit.

Limiting the operations emitted is not enough: 60 gates that each call the last one twice, around an empty body,
emit nothing for ever. So expansion is charged by the step. Our first prices were wrong: nested empty `for` loops
took 6.4 s to be refused, against 0.7 s for empty gates, since each pass makes a scope. Charging a pass eight steps
brought that to 0.7 s. The slowest refusal in the tests is now 1.3 s, for 500,000 real operations. Expression depth
is measured on the tree, because `1+1+1…` grows deep without any recursion in the parser. 1.3 million fuzzed
inputs found no panic and no unsound operation.

## Corner cases

- Integers wrap at their width where they are compared, cast or stored at that width. But a `bool` or single bit is promoted before arithmetic or `<<`, so `c[0] + c[1]` can be 2. Nor does arithmetic wrap in a gate's
  argument, or with a literal that is wider than the other operand, or in a loop's variable of plain `int` or `uint`.
- A result's whole value counts where it meets a float, is given to a wider type, or is a qubit's index, a size or part of a range. So does a bit's index, if the register has such a bit. To go round a register, cast,
  as in `q[uint[2](k + 1)]`, or use `%`. `-k` of an unsigned `k` is negative. Integers of 32 bits or more overflow as in C, unless an unsigned one only fell below zero.
- Conversions between bits and an `angle` or `float` are refused; go through an `int`. So is an input or a loop's value that its type cannot hold, and a whole input from 2⁵³.
- Bits that are given to fewer bits, as in `bit[2] c = "101";`, are refused; take a slice, or cast. So is a slice with an end outside its register, except an empty tail such as `q[4:3]` of four.
- A `def` sees constants and qubits, but no other outer variable. One that acts at run time cannot be called twice in an
  expression, after `&&` or `||`, or as the value of a `switch`. One with a result type must reach a `return`; otherwise the circuit is refused, or fails when the run gets there.
- Nothing may be named `pi`, or in version 3 `true` or `false`, since exporters write those constants even beside a variable of the same name. A variable may hide `tau` or another constant, but not from gates and subroutines that were defined before it.
- For noise, `swap` counts as three controlled gates, and `rzz` as two. `id` gets a one-qubit error, unless it has a modifier. Qubits that have only `id` are simulated, and so can fail, if that makes at most 12 in all.
- `cu3` is refused under `hqslib1.inc`, which defines it differently.
- `reprise circuit` takes bits as `--input s=0b0110`, and refuses digits with a leading zero. `--exact` drops branches below 10⁻¹⁸.
- A shot of too many operations is refused at once, unless a measurement decides how many there are.
- Bits that are declared singly print as one register, and bits that are never written are 0.
- Every `input` needs a value. One that Qiskit renamed also answers to its first name, as `_θ_0_` does to `θ[0]`.
- `U` has Qiskit's global phase, and `/` in a gate's argument is real division. Your own `gate` takes precedence over a standard one.
- A circuit may declare 65,536 qubits, and have names of 1,024 bytes and nesting of 2,000, or of 64 for subroutines. Expanding it may take 10 million steps.
- `--exact` takes 24 qubits, 1 GiB of branches and 128 MiB of outcomes, and as many operations in all as one shot may run.
- `shots that fit: N` leaves a tenth of the window spare. A streamed command's final `counts` is `None` if it would pass 15 MiB.
