"""Formats the tables of a report."""

from collections.abc import Iterable, Sequence

SPREAD = (0.5, 0.9, 1.0)


def format_quantiles(values: Iterable[float], shares: Sequence[float] = SPREAD, precision: int = 0) -> str:
    ordered = sorted(values)
    if not ordered:
        return ""
    return " / ".join(
        f"{ordered[min(len(ordered) - 1, int(share * len(ordered)))]:,.{precision}f}" for share in shares
    )


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()
