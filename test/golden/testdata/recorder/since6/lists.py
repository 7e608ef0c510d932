"""Sends lists of circuits ahead, in one session."""

import reprise

with reprise.connect() as client, client.session("alpha/q1") as session:
    for size in (3, 40):
        commands = [reprise.Command(f"qubit q; bit c; rx({n / 9}) q; c = measure q;", shots=8) for n in range(size)]
        print(len(session.submit(commands).result(60)))
