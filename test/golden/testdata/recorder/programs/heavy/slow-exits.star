def spin():
    while True:
        float("1e301")

def idle():
    at_exit(spin)
    recv()

def main(args):
    for _ in range(2100):
        spawn(idle)
    recv()
