# Making the VQE example converge on noisy devices

`examples/vqe_h2.star` must end within 0.01 hartree of −1.85728. Staying at θ = 0 is only 0.02 off, so noise has
little room, and an optimiser that barely moves would almost pass.

- It starts at θ = 1, which is 0.5 hartree off, so that a broken optimiser fails plainly.
- It uses gradient descent with the parameter-shift rule. The two energies are half a turn apart, so shot noise
  hardly affects their difference.
- Each iteration also measures the energy at θ itself, so that its plot shows the convergence. That came after the timings below,
  and adds half as many circuits again.
- The answer is a fresh measurement at the final angle, with 200,000 shots. The lowest energy seen along the way
  would be biased low, and would flatter the result.
- Readout error dominates the bias. By our estimate each 0.001 of it costs 0.0016 hartree, so a superconducting
  machine's 0.01 would miss the target without mitigation. The default devices have 0.002.

Over 24 runs on a local cluster, the error had a mean of 0.0045, a standard deviation of 0.0004 and a maximum of
0.0050. One run alone takes 2.5 s, and took the same with its provider failing part-way. Runs also finished, and
replayed without divergence, after both agents were paused for 6 s and after both were killed.
