# The primitives at real sizes

## Problem

A tester ran the primitives as libraries and papers do: on 127 qubits, with thousands of terms, gates and pubs. Four things failed or crawled, each for a cause of its own.
Times are from three cores of a busy machine.

## Many terms

Qiskit's `group_commuting` builds every pair of terms on every qubit, and asked for 7.6 GiB for 8,001 terms on 127 qubits.
`grouping.py` keeps, for each qubit and letter, the set of terms that clash with it as one number. It makes the same greedy choices in the same order, so every request is as it was, and recorded scripts need no edition.
Plain first fit would be shorter, but gives other groups. A plain Pauli no longer goes through two of Qiskit's classes on its way in.

At level 1, 4,127 terms on a circuit of 127 qubits and 2,016 `cx` take 1.0 s of the client's processor, and 5.6 s in all. With one dead qubit, just the two estimates that need it are NaN.

## Many gates

At level 2, 5,040 `cx` become 25,200, each between four Paulis. That text was over a command's 4 MiB.

| Option | Against |
|---|---|
| Folding and twirling on the device | A new kind of command, which old agents and providers lack |
| Fewer spaces | It would save about a quarter. |
| **A gate's definition for each way in which Paulis stand around a gate** | None: it is plain OpenQASM, and lists as the same instructions. |

`shortening.py` does that to a text of over 256 KiB, or for a script of the earlier edition, to one that would have been refused. A folded and twirled gate takes under 80 bytes.

That was not enough, which we had not foreseen. The provider sent each long circuit to a process of its own for routing, and refused the result as too large, though only the Paulis needed translating.
A circuit whose qubits are placed and coupled is now translated in place. For 25,200 twirled gates that takes 3.4 s, and keeps the interpreter's lock for 0.7 s at most.

## Many pubs

Each pub built and exported its own template, and the device parsed it again. Caching the text would have spared only the client.
`stacking.py` runs eight or more pubs in a row that share a circuit, shapes and shots as one pub with a further axis, and cuts the result up. Planning, mitigation and spreading are as for any pub.

Seconds from `run` to the result, for 500 points of `efficient_su2(6)` from a plain client, in three runs that took turns:

| | One pub | 500 pubs, before | 500 pubs, now |
|---|---|---|---|
| Sampler | 0.27, 0.28, 0.35 | 4.3, 4.0, 3.7 | 0.29, 0.34, 0.30 |
| Estimator | 0.53, 0.65, 0.64 | 8.2, 9.3, 9.3 | 0.74, 0.69, 0.65 |

One run of 1,500 points under `reprise run` took 1.5 and 1.3 s for the Sampler, and 2.2 and 4.6 s for the Estimator, while another test shared its cores.

- Pubs that alternate between circuits are not reordered, as people interleave them against drift.
- A generator's pubs are not stacked, since it may change its circuit between them. Nor are those of a script of the earlier edition.
- If planning fails, it is done again pub by pub, so that the error names the right one.
- Stacked pubs share their `commands`, and their twirls. An earlier release's client that retrieves such a job sees the one pub.

## Shots on one path

The simulator shared a state between shots only if a circuit had no measurement or reset before its end. `path.go` remembers the odds at each sequence of results and jumps, and brings the state up to date only when a shot needs odds that none has had.
It draws no random numbers, so a seed gives the shots that it gave, but for rounding. A shot leaves the shared paths at a gate's first error, and they take at most 160 MiB.
Sixty shots of 18 qubits with 20 resets take 0.6 s, against 0.4 s for exact probabilities. Before, each shot took that.
