# A burst of jobs gives way to routes

## Problem

When most of `rush-hour`'s jobs are replaced within a second, the cores are full, and each of a route's twenty hops waits for one.
[Admission](one-admission-rule.md) did not prevent that. It keeps the grid and the workers within 25 ms of their input, which they are even then.

## The rule

A data lane's leader judges its commits every 20 ms, by [the rule for background work](background-work.md#the-rule). If most lanes are late, the control lane says so in its answers.
A gateway then lets submissions and finishes in more slowly, before it does any work for them.
