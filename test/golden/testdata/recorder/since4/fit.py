"""Leaves a little of everything in a script's record."""

import reprise


@reprise.step
def total(text):
    return sum(int(word) for word in text.split())


with open("data.txt") as data:
    reprise.emit("total", total(data.read()))
with reprise.connect() as client, client.book("beta/q0", 5) as booking:
    batch = booking.submit([reprise.Command("qubit q; bit c; x q; c = measure q;", shots=8)])
    print(batch.result(60)[0].counts)
reprise.save("fit.txt", "slope 2\n")
