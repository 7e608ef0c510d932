BYTES = bytes("x" * 4000000)

def idle():
    at_exit(lambda: emit("last", BYTES))
    recv()

def main(args):
    for _ in range(36):
        spawn(idle)
    recv()
