def measure(window):
    while True:
        emit("ok", run(window, "qubit q; bit c; x q; c = measure q;", shots = 8).ok)
        sleep(0.5)

def main(args):
    spawn(measure, book("alpha/q0", 3600), domain = "quantum")
    while True:
        recv()
