"""Formats, conversions and JSON, well and badly formed."""

def values():
    return [0, -42, 65, 2.5, -1e-9, 1e21, math.inf, math.nan, "é\t\x7f", "x", b"\xff\x00", None, [1, "a"], {"k": 1.5}]

PERCENT = ["%s", "%r", "%d", "%i", "%5d|", "%-5d|", "%+05d", "% d", "%o", "%x", "%X", "%c", "%e", "%.2E", "%08.3f", "%F", "%g", "%.3G", "%.1s", "%9r", "%(k)s", "%(k", "%", "%y", "%%", "%s %s", "%1234d"]
FORMAT = ["{}", "{!r}", "{!s:>9}", "{!x}", "{:b}", "{:*^9}", "{:<9}|", "{:+08.2f}", "{:.3}", "{: x}", "{:c}", "{:,}", "{:%}", "{0}{0}", "{}{0}", "{1}", "{v}", "{w}", "{", "}", "{{{}}}"]
NUMBERS = ["0x1F", "-0b11", "0o17", "017", "00", "+5", "1_0", " 1", "9" * 19, "z", "1e5", "nan", "-nan", "+nan", "NaN", "inf", "-Infinity", "1e999", "1e-320", "0x1p4", ".5", ""]
JSON = ['{"a": [1, 2.0, -1e2, true, null], "a": "\\u00e9\\n"}', "9223372036854775808", "1e999", '"\\ud800"', "\ufeff1", "[1,]", "", " [ ] "]
WORDS = ["", " a  b\tc\n", "a,b,,c", "Title Case", "aaa", "l1\r\nl2\n\nl3"]

def cases():
    each = range(len(values()))
    found = [(0, f, v) for f in PERCENT for v in each] + [(1, f, v) for f in FORMAT for v in each] + [(2, n, base) for n in NUMBERS for base in (0, 2, 10, 16, 36, 37)]
    scrambled = lambda: "".join([random.choice("<>^+ 00179..-dfsxé\n,%".codepoints() + ["é"[:1]]) for _ in range(random.randint(1, 5))])
    for _ in range(1500):
        found += [(0, "%" + scrambled() + "f", 3), (1, "{:" + scrambled() + "}", random.choice([1, 3, 8])), (7, scrambled() + scrambled(), scrambled())]
    return found + [(3, n, 0) for n in NUMBERS] + [(4, t, 0) for t in JSON] + [(5, w, n) for w in WORDS for n in (-1, 0, 1)] + [(6, "", v) for v in each]

def case(c):
    kind, text, n = c
    if kind == 0:
        return text % (values()[n] if "(" in text else (values()[n],))
    if kind == 1:
        return text.format(values()[n], v = values()[n])
    if kind == 2:
        return int(text, n)
    if kind == 3:
        return float(text)
    if kind == 4:
        return json.decode(text)
    if kind == 5:
        return text.split(None, n), text.rsplit(None, n), text.split(",", n), text.rsplit("a", n), text.replace("", "-", n), text.splitlines(n), text.istitle()
    if kind == 7:
        return text.strip(n), text.lstrip(n), text.rstrip(), text.split(n[:1]), text.upper()
    return json.encode({values()[n]: values()[n]})
