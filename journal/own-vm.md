# A Starlark VM of our own

## The problem

Researchers' programs run inside the replicated state machine. So the engine must stop any program at
a limit, stop it at the same instruction on every node and in every later replay, and save a process
that is blocked in the middle of a function. A program that kills a node would kill every node that
replays it.

## Early trials

Measured before this implementation, with 40,000 states:

| Engine | µs per handler | 19 runaway programs | Save mid-function | Other |
|---|---|---|---|---|
| starlark-go | 3.6–4.3 | 7 out of memory, 6 hung | no | step counts halved between two 2026 versions |
| the same, with guards | 4.2–5.5 | 3 out of memory, 2 hung | no | |
| wazero, an instance each | 1.4 | no fuel | no | 85 KB a process; stack limit differs by CPU |
| own VM (600-line trial) | 1.3–2.0 | 8 stopped; 11 not expressible yet | yes, at each of 5,512 steps | 6,000+ lines expected |

Only the last can be saved at all, so we kept starlark-go's parser and resolver and wrote the rest. It
came to about 7,700 lines.

## Decisions

These were chosen by reasoning; the alternatives were not built unless a figure is given.

- **A value is 16 bytes: a pointer and a word.** Ints and floats point at a marker and need no
  allocation. NaN boxing hides pointers from Go's collector, and interfaces allocate most numbers.
- **Registers, not a stack.** A callee's frame starts at its first argument, and a builtin reads its
  arguments in place. A call, with keywords or into the host, allocates nothing; a test asserts it.
  The compiler tracks which locals are certainly assigned, so most reads need no check.
- **No Go frame is ever live across Starlark code.** `sorted`, `min` and `max` with a key are three
  short Starlark functions, so a key function can block or be saved with no extra mechanism.
- **An instruction always finishes, and may overdraw its fuel.** Making every builtin resumable would
  have doubled the library. The price is a cap on one operation, 10^9 fuel: sorting a million numbers
  costs 576 million, and two million is refused. One hostile operation can hold a thread for a second or two.
- **No inline caches.** A cache hit that was cheaper in fuel would differ after a restore. Methods are
  linked to a table by kind when the program is loaded.
- **Iterators are two registers**: the container, and a position with the container's length or
  version. starlark-go locks a container during a loop, which needs unlocking on every way out. We
  notice a change one round later instead.
- **Errors unwind as a private panic**, as in `text/template`. Nearly every line of the library can run
  out of fuel or memory, and a forgotten check would be a soundness bug. Go run-time errors become the
  code `internal`, so that a bug of ours ends one process and not every replica; the fuzzers fail on it.
- **Nothing depends on Go's version**: our own merge sort (fuel follows the comparisons), ASCII-only
  letter case (Unicode tables change), and none of `encoding/json`'s wording.

## Speed

On a shared AMD EPYC virtual machine under other load, Go 1.26, three runs each
(`go test -bench 'Handler|Save|Against' ./internal/core/vm`):

| Program | This VM | starlark-go |
|---|---|---|
| 200,000 rounds of int arithmetic | 3.0–3.3 ms | 18.5–18.9 ms |
| 200,000 rounds of float arithmetic | 5.5 ms | 29–37 ms |
| `fib(24)` | 9.6–12.5 ms | 36–41 ms |
| 50,000 formatted keys into a dict | 19–22 ms | 60–68 ms |

The workload handler, with 64 bytes in, 7 records and 64 bytes out, no mix rounds, and the message
struct, copy and fingerprint included:

| Version | 100 processes | 40,000, in random order | Allocations |
|---|---|---|---|
| First | 1.4–1.7 µs | 3.0 µs | 6 |
| Builtins called from the inner loop | 1.2–1.6 µs | 2.3 µs | 6 |
| `word.stream` for `mix(word.counter(...))` | 0.9–1.1 µs | 2.0–2.4 µs | 4 |

We expected allocation to dominate. The first profile put 18% in the general call path itself, against
15% in the allocator. The goal of 1 µs is met only while a process's state is in the cache; with 40,000
the same instructions take twice as long. A blocked process takes 152 bytes. Saving 40,000 handlers
(12 MB) takes 11–15 ms.

## Fuel

`BenchmarkFuel` runs 46 kinds of operation and reports nanoseconds for each unit of fuel. The first
prices were guesses, and were low: most cases took 2 to 3 ns, sorting 300,000 strings 12.6, and comparing
two shuffled lists of 300,000 lists 21. The outliers were cache misses. A traversal now pays 100 more for
each object once it has spent a million fuel, and so do large dicts and sorts. The cases now range from
0.4 to 2.4 ns, but for searching with a long pattern (0.03), which is priced for its worst case.

What remains: a loop that chases pointers through a large heap misses the cache on instructions that
cost 3 fuel. That has no price that is both deterministic and fair to other programs. It is not measured.

## Checks

| Check | Result |
|---|---|
| 100,000 generated programs against starlark-go | 635,096 values equal; 6,973 programs failed in both, at the same point |
| The 1,173 one-line assertions of starlark-go's own tests that compile alone (run once) | 53 differ: the documented differences, or lines that needed their context |
| Save and restore after every instruction, 337 programs, with and without a tight memory limit | about 155,000 restores; same output, fuel, memory and bytes |
| 54 runaway programs | each stops with the expected code, or is still pausable |
| Four fuzzers, 25 s each; 8,000 damaged programs and states | no failure |
| One digest over bytecode, results and saved states | equal on amd64, with FMA off, GOAMD64=v3, and arm64 under qemu |

The generator found two things. `str(range(0, 4, 3))` shows another end, which we kept and documented.
And `<` on sets was missing, which exposed a wrong assumption: the compiler turned "unless a < b" into
"when a >= b". Subsets are not totally ordered, so there are now two families of jumps.

Six planted bugs (a sign in floor division, registers not cleared on return, an off-by-one in dict
deletion, constants saved by value, substrings not copied, jump targets not validated) each failed the
test meant for it.

The front end needed three guards beyond its own. It builds `1+1+…` in a loop and then recurses over it,
so depth is checked before resolving. It records every name in every enclosing scope, so scopes nest 20
deep at most. And it spell-checks every unknown name against every known one, so only the first is left
unknown. The slowest source found is one integer of a million digits: 1.8 s, against 0.36 s for a list
of the same size.

## Small differences from starlark-go

- Strings: `elems()` and `codepoints()` are lists. `splitlines()` drops the `\r` of `\r\n`. `strip("")` strips nothing. `rsplit` searches from the right. `bytes(s)` keeps invalid UTF-8.
- Ranges: `1.5 in range(3)` is false, and `range(0, 4, 3)` prints as `range(0, 6, 3)`.
- Hashing: `hash` takes any key, and gives 64 bits. `[] in d` is an error.
- Builtins: they also take keywords, and any value as a flag. `math.log(x, 1)` is no error. A missing method fails after its arguments are evaluated.

Formats differ from Python's in four ways:

- `g` without a precision shows every digit, and `r` quotes as Starlark does.
- A float with no verb is written as by `str`, such as `2.5e+06`.
- Infinities and NaN are `+inf`, `-inf` and `nan`, also with `F`.
- A complex number with a precision has no brackets.

| Formatting | Syntax |
|---|---|
| `%` | `%[(key)][-][+ or space][0][width][.precision]verb`, with the verbs `s r d i o x X e E f F g G c` |
| `format` | `{[name or number][!r or !s][:[[fill]<, > or ^][+ or space][0][width][,][.precision][verb]]}`, with the verbs `s d b o x X e E f F g G c %` |
| f-string | The same as `format`, with an expression in each field. `{x=}` also shows the expression's text. |

These finer points of the language are not in the manual:

- A hexadecimal literal up to `0xffffffffffffffff` wraps around. `round` takes ties to the even number, and returns an int unless it is given digits. Turning NaN, or a float beyond 64 bits, into an int is an error.
- Sorting is stable. A `key` function is called once for each item, and may block.
- A dict's keys may be `None`, bools, numbers, strings, bytes, functions, methods, and tuples or structs of those.
- `@` and `linalg` also take a list of rows. A vector that they return is `floats`, or a list of complex numbers. `solve`, `inv` and `det` eliminate with pivoting, and a zero pivot is an error except in `det`. The eigenvectors from `eigh` are orthogonal, and those from `eig` need not be.
- `json.encode` writes dicts in their own order, structs by sorted field name, and words as signed ints. `json.decode` refuses a whole number that does not fit 64 bits.
- In results, replies and messages, NaN and the infinities have their first letter escaped, to tell them from text: `"\u004eaN"`, `"+\u0049nf"` and `"-\u0049nf"`.
- These are refused at submission: indentation whose meaning depends on the width of a tab, an unknown member of a module, `x.field = v`, over 500 clauses in a comprehension, over 255 captured variables, a name of over 255 bytes, and over 65,536 variables and temporaries in a function.
- Over 256 keys with the same hash give the error `cost`. A width, precision or number of digits over 999, or a float's text of over 1,000 bytes, gives `value`. Only a long `mix` of an int may take more fuel than the limit for one operation.
- A part can briefly hold half as much again as its limit on memory, before a check notices.
