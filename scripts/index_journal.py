#!/usr/bin/env python3
"""Writes journal/README.md, which lists the title of each journal entry by directory."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
INTRODUCTION = """\
# Journal

The journal records why Buddy is built as it is. `decisions/` has one file for each design decision,
study or review: the problem, the options with their measurements, and the wrong guesses.
`bugs/AREA/` has one file for each bug: how it was found, its cause and its fix.

An entry describes the code at the time it was written. The [manual](../docs/architecture.md)
describes the present.

`scripts/index_journal.py` generates this index. Run it after you add or rename an entry.
"""


def read_title(entry: Path) -> str:
    first_line = entry.read_text().partition("\n")[0]
    if not first_line.startswith("# "):
        raise SystemExit(f"{entry}: the first line is {first_line!r}, expected '# TITLE'")
    return first_line.removeprefix("# ")


def format_section(heading: str, directory: Path) -> str:
    items = [f"- [{read_title(entry)}]({entry.relative_to(JOURNAL_DIRECTORY)})\n"
             for entry in sorted(directory.glob("*.md"))]
    return f"## {heading}\n\n{''.join(items)}"


def main() -> None:
    sections = [INTRODUCTION, format_section("Decisions", JOURNAL_DIRECTORY / "decisions")]
    for area_directory in sorted((JOURNAL_DIRECTORY / "bugs").glob("*/")):
        sections.append(format_section(f"Bugs: {area_directory.name}", area_directory))
    (JOURNAL_DIRECTORY / "README.md").write_text("\n".join(sections))


if __name__ == "__main__":
    main()
