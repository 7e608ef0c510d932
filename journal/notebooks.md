# Notebooks as jobs

## The problem

Researchers keep their work in notebooks. `reprise run` first [took one for a Python expression](bugs/a-notebook-succeeded-without-running.md), and then refused it.
Under Jupyter, three measurements became three unrelated jobs, which could not be rerun.

## Where the cells run

| Option | Verdict |
|---|---|
| A kernel, driven by nbclient from a recorded script | Tried. The kernel is another program, so it has no strand and may not use the client. Its threads would also keep steps from being skipped. |
| Convert to a script first | Not built. It loses plots, values and the cells' lines, and magics need IPython anyway. |
| **IPython's shell in the script's own process** | Chosen. A notebook is then a script to the record, the seeds, the sandbox and the limits, with no rule of its own. |

## Who builds the executed copy

The first plan had Python build it and call `save`. It was dropped before it was written, since Python cannot know three things:
what compiled code and other programs print, what a skipped step printed when it ran, and that it is about to be killed.
The host knows all three. So Python tells it when a cell begins and what it displays, and the host adds the streams and saves the file.
A job that passes `--memory` or `--time`, calls `os._exit`, or is cancelled on a runner keeps its plots. The copy counts against `--memory`.

Python still parses the notebook, with nbformat, and hands over one without outputs. A runner's host serves many scripts, and must not read a file of any size.
Go reads it only where it is packed, to refuse a broken one before there is a job, and to find the modules that it imports.

The record has the notebook's own bytes. Stripping its old outputs would save room, but a resume finds its folder by those bytes.

## What met the other rules

- **Reruns.** The copy's bytes never repeat: each line of a plot shows its address, and `%time` its times. Its entry has a digest of the values' plain text without addresses, and of the pictures. `rerun` and `diff` compare that. HTML and SVG are left out, as they hold random ids.
- **Steps.** Displays are not in the record, so a step that displays runs again. Recording each as a file would cost a round trip, and one of 10,000 names.
- **`%%time`.** IPython compiles such a cell under the name `<timed exec>`. A step defined there counted as a library's function, whose variables are not compared, so a resume could have skipped it wrongly. All code now gets its cell's name and lines.
- **`%run`** only shows a failed script's exception, and the cell succeeds. Here any exception that IPython shows fails the cell, but for one in drawing a value.
- **`await`.** Jupyter runs every cell in one event loop, where `create_task` works and `asyncio.run` does not. A notebook that awaits anywhere gets that. Any other gets no loop.
- **`__file__`** is unset, as in Jupyter. A spawned process would otherwise run the JSON.
- **The last release** would run the JSON too, on a runner or under `run --resume`. A notebook's manifest has format 4, which that release refuses, and none is submitted until `cluster finalize`. Plain scripts keep format 3.

## Times

Single runs on two busy cores that the cluster shared, from the command's start to its end.

| Notebook | `reprise run` | For comparison |
|---|---|---|
| One cell | 1.0 s, and 1.1 s on a runner | nbclient, 1.4 s |
| 2,000 cells | 5.0 s | nbclient, 17.7 s |
| 30 plots | 9.3 s | nbclient, 8.1 s |
| 500,000 printed lines | 16.8 s | The same as a script, 18.5 s |
| 100 MB of old outputs | 4.1 s | |
| 10,000 displays and as many updates | 6.9 s | |

## Not done

A job that is only interrupted has no copy. That of one which is cancelled under `reprise run` [stays in the user's folder](bugs/a-cancelled-notebook-lost-its-plots.md). The state of widgets is dropped.
