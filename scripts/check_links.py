#!/usr/bin/env python3
"""Checks that the relative links and anchors in the given Markdown files resolve.

Prints each broken link, and then exits with status 1.
"""

import argparse
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.*?) *$", re.MULTILINE)
LINK_TARGET = re.compile(r"\]\(([^)\s]+)\)")
URL_SCHEME = re.compile(r"[a-z][a-z0-9+.-]*:")


def read_prose(page: Path) -> str:
    """Returns the text of `page` without its code blocks, keeping the line numbers."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


@cache
def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    anchors = set()
    use_counts: Counter[str] = Counter()
    for heading in HEADING.findall(read_prose(page)):
        anchor = re.sub(r"[^\w -]", "", LINK_TARGET.sub("", heading).lower()).replace(" ", "-")
        anchors.add(f"{anchor}-{use_counts[anchor]}" if use_counts[anchor] else anchor)
        use_counts[anchor] += 1
    return anchors


def find_broken_links(page: Path) -> Iterator[str]:
    for line_number, line in enumerate(read_prose(page).splitlines(), start=1):
        for target in LINK_TARGET.findall(CODE_SPAN.sub("", line)):
            if URL_SCHEME.match(target):
                continue
            relative_path, _, anchor = target.partition("#")
            path = page.parent / relative_path if relative_path else page
            if not path.exists():
                yield f"{page}:{line_number}: the link {target} names no file"
            elif anchor and path.suffix == ".md" and anchor not in list_anchors(path):
                yield f"{page}:{line_number}: the link {target} names no heading"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pages", nargs="+", type=Path, metavar="FILE")
    errors = [error for page in parser.parse_args().pages for error in find_broken_links(page)]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
