# spec: parts: 2

def main(args):
    if part() == 0:
        for size in (600000, 600000, 3000000, 1, 4194290, 4194304):
            send(pid(1, 0), bytes("x" * size))
            if size == 1:
                sleep(0)
    while True:
        emit("got", len(recv().value))
