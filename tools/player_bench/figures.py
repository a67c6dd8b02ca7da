"""Prints a measurement's figures, and records the steps that miss a target."""

missed_steps: list[str] = []


def report_figures(step: str, figures: dict[str, float], targets: dict[str, float]) -> None:
    """Each target is a maximum."""
    missed_names = [name for name, target in targets.items() if not figures[name] <= target]
    print(f"{step}:", *(f"{name}={value:g}" for name, value in figures.items()),
          "MISSED" if missed_names else "", *missed_names, flush=True)
    if missed_names:
        missed_steps.append(step)
