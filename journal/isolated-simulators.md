# Isolated simulators

## Problem

A simulator that is served as a device may hold Python's interpreter lock while it computes, and a researcher's loop may never end.

## Design

Its `run` is called in another process, and `check` stays in the provider's. The process is forked, because backends are often local
classes that cannot be pickled, in scripts that cannot be imported twice. Forking is unsafe once there are threads, so `serve` first forks
a keeper for each such device, and the keeper forks each worker. It kills the worker when it is asked to, or when the provider dies.
A worker leads a process group, so the programs that it started end with it. If the keeper is killed, the provider kills that group and exits.

When a command is abandoned, the worker is told. It is killed if it does not answer in half a second, which means that the lock is held,
or once it has computed for another quarter of a second, which the kernel times. One that only waits has a minute, so that it can cancel a job elsewhere.

## Why not every backend

A remote backend has open connections and background threads, which a fork would share or lose, and killing its process would not stop its
job. So only Aer, `BasicSimulator` and Qiskit's fake backends, without a provider's subclasses, are isolated unless the provider says
otherwise. For the rest, the device is down while a command outstays its window, and a provider that is frozen for two minutes exits.

Two ways to guess that another backend is a simulator [were tried and withdrawn](bugs/a-backend-forked-unasked.md).
