def flood():
    emit_each("a", [bytes("x" * 4000000)] * 5)

def main(args):
    for _ in range(20):
        emit_each("a", words(120000))
    spawn(flood)
    recv()
