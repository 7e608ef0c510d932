# A lane in parts

## Problem

`Lane`, its leader and two kinds of duties were chained by embedding: 206 methods in 41 files could reach one state, and eleven type assertions went round the duties' interface.
Admission had hooks for the control lane's room, and the clocks could touch Raft. The new feed and running ahead both had to change the middle of it.

## Options

| Option | Verdict |
|---|---|
| An actor for each part | No. A route would cross three more mailboxes, and admission must see what was just proposed. |
| Structs in one package | Nothing would keep them apart. |
| Packages that share one actor | Chosen. Each is given the `logbook.Log`, the term's `logbook.Writer`, and what else it names. |

`internal/journal/lane/doc.go` lists the packages. Each assertion became a value or a small interface: the control lane's say in admission is an `admission.Policy`,
and a data lane's say in who leads is a `reach.Advice`. The split changed no behaviour.

Slow, late and silent workers had been told apart by five questions, which each rule combined in its own way. `placement.Standing` is now the one verdict.
One thing changed with it: a worker that has been silent for a second gets no new copies.

## Import circles

A journal node is now handed the function that starts its grid, so `journal` imports neither `exec` nor `history`, and `test/layers` holds it to that.
`history` and `replay` imported each other too, since the catalog, the keeper and the restore all derive records by replay. The first guess was that half of `history` had to move above `replay`.
It was less to move what replay needs below both. That is only the interfaces, 420 lines that are now `journal/history`. The debugger and its trials read records, so they went to `history`. Handing replay to the catalog as a function
would have hidden the circle without ending it. Lower folders had also imported two packages of `cli`, which are now `platform/format` and `api/operator`. `test/layers` refuses a table of allowed imports that has a circle.
