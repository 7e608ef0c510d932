# A circuit is sent without its author's names

## Problem

A Qiskit loop variable named `pi` replaced the constant in gate angles: 39 of 1,000 shots were right, against 996 under another name. Qiskit's exporter
escapes only some words. An [earlier bug](bugs/a-blocks-variable-hid-a-register.md) of the same kind had been met with a refusal.

## Options

| Option | Verdict |
|---|---|
| Extend the list of reserved words | It must follow two parsers for ever, and leaves variables that hide registers. |
| Export without constants | It mends `pi`, and not `true`. |
| Rebuild the circuit under other names | Only public calls, but every block, expression and definition must be copied. |
| Number everything in the exporter's table of symbols | Chosen. The text is the same bytes under any names, which a test can check by the thousand. |

Only the last was built. It extends a class that Qiskit does not document, so `test_qiskit_names.py` must pass with each new Qiskit; it was run with 2.5.2.
Errors name `q1` or `g2` instead of the author's words. Standard gates keep their names, by which devices know them.

## Text that a user brings

There the names are already written, and an export with a parameter `pi` cannot be read rightly. So the parser refuses to declare `pi`, `true` or
`false`, the constants that Qiskit writes. `tau` is a common name for a time, and no exporter that we tried writes it, so it stays legal.

Reading the compiler showed a second cause. A gate's body looked names up when it was called, so a later global could hide a constant from it, even in
the built-in library: an input named `pi` changed `ecr`. A definition now keeps the constants that it saw.

Numbering the exporter's own `switch_dummy` broke switches on providers' devices, whose kit drops the copy by that name. So that one is kept. The kit
would also have dropped an assignment to a user's bits of that name, and now checks the variable's type and that nothing else uses it.

Qiskit's own `transpile` and `control` go by gates' names before a circuit reaches this package. Its `DataBin` cannot hold a register named
`shape`, so the sampler refuses such a circuit before it spends device time.
