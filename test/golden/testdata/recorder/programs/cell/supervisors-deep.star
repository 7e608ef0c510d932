def nest(parent):
    while True:
        parent = supervisor(parent = parent)

def main(args):
    spawn(nest, None, supervisor = supervisor(restarts = 0, parent = supervisor(restarts = 1)))
    recv()
