# F-strings, powers, complex numbers and matrices

## The problem

Researchers write Python. `f"{x}"` and `x ** 2` gave bare syntax errors, and a variational job could not diagonalise a 4 × 4 matrix.
A line indented with a tab, among lines indented with spaces, silently joined the wrong block: a loop returned 203 where an editor showed 103.

## Syntax that the parser lacks

We borrow starlark-go's parser, whose scanner is private.

| Option | Verdict |
|---|---|
| Better errors only | Cheap, but every newcomer would still meet them |
| Fork the parser | About 2,000 lines to keep up |
| Rewrite `f"a{x}"` as `"a{}".format(x)` in the text | Columns move, so errors and tracebacks point at the wrong place |
| Rewrite **character for character**, and remember positions | Chosen |

`**` becomes `//`, `@` becomes `*`, and `2j` loses its `j`. An f-string becomes a call whose arguments stand exactly where its fields stood: its quotes
turn into brackets, and its text into spaces. The compiler finds each by line and column. `**` is parsed at the wrong precedence, so the compiler hangs it
on the last operand to its left, which also makes it group to the right. F-strings need nothing new at run time, and so work under semantics 1.

The same pass checks indentation: each block's must begin with that of the block around it. That needs no tab width at all. It is a little stricter than
Python, which lets a tab and a space swap places in rare cases. It is no rule change, since a journal holds bytecode.

## Matrices

Gonum uses assembly and leaves the compiler free to fuse products with sums, as does Go's own complex type. So `core/linear` is ours, at under 600 lines.

| Choice | Why |
|---|---|
| All arithmetic is complex, with a flag for real matrices | One copy of each algorithm. A product of real numbers stays real even with an infinity. A real matrix takes twice the memory that it needs. |
| One eigenvalue method: Givens rotations to Hessenberg form, then single-shift QR | Jacobi's would serve only Hermitian matrices. With real shifts, this one also gives those real, orthogonal vectors when values repeat. The same rotation does least squares. |
| Matrices are immutable | Processes share them without a copy, and nothing can be half changed at a checkpoint |
| Each eigenvector's largest element is made real and positive | Otherwise its phase would be an accident of the method |

Complex shifts leave noise in a real matrix's values: a real one gains a tiny imaginary part, and a conjugate pair sorts either way. Both are
snapped when they are within rounding of the norm. There is no balancing, so small eigenvalues of a badly scaled matrix are inexact.

The tests put 936 matrices through the defining equations, to 1e-12 of the norm: random, sparse, cyclic, defective, with repeated values, and scaled by 1e±200.
Digests of the results are pinned, and `scripts/portable` repeats them on other processors. On a loaded machine the new operations took 0.2 to 0.9 ns for each unit of fuel.
