# The jobs of a flood: one that ends at once, and one that swallows messages.

def main(args):
    while args.get("sink") and recv().kind != "finish":
        pass
