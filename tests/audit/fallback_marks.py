"""How an output unit is marked as a fallback."""

from protocol import FALLBACK, FALLBACK_EPOCH, VIDEO, OutputUnit


def is_fallback(output: OutputUnit) -> bool:
    return bool(output.unit.flags & FALLBACK)


def lacks_analysis(output: OutputUnit) -> bool:
    """A lane fell back, and the renderer processed the frame without its annotation."""
    return output.unit.source == VIDEO and is_fallback(output) and FALLBACK_EPOCH not in output.epochs


def has_consistent_marks(output: OutputUnit) -> bool:
    has_skipped_stage = FALLBACK_EPOCH in output.epochs or lacks_analysis(output)
    return is_fallback(output) == has_skipped_stage == (output.fallback_reason != 0)
