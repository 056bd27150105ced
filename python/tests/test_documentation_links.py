"""Every relative link of the Markdown files, and every manual page that a file names, exists."""

import re
import subprocess
from collections import Counter
from functools import cache
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

from product import REPOSITORY_ROOT

PARSER = MarkdownIt().enable("table")
MANUAL_DIRECTORY = REPOSITORY_ROOT / "docs"


def list_files(pattern):
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", pattern]
    names = subprocess.check_output(command, cwd=REPOSITORY_ROOT, text=True).split("\0")
    return [path for name in names if (path := REPOSITORY_ROOT / name).is_file()]


@cache
def parse_page(path):
    return PARSER.parse(path.read_text(encoding="utf-8"))


def list_links(path):
    children = [child for token in parse_page(path) for child in token.children or []]
    targets = [child.attrs.get("href") or child.attrs.get("src") for child in children]
    return [target for target in targets if target and not urlsplit(target).scheme]


def list_anchors(path):
    """Return the anchors that GitHub gives to the headings of `path`."""
    tokens = parse_page(path)
    counts = Counter()
    for index, token in enumerate(tokens):
        if token.type == "heading_open":
            text = "".join(child.content for child in tokens[index + 1].children)
            counts[re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")] += 1
    repeated = {f"{name}-{index}" for name, count in counts.items() for index in range(1, count)}
    return set(counts) | repeated


def resolve_link(page, link):
    """Return the path that `link` in `page` refers to, or None if it or its anchor is missing."""
    parts = urlsplit(link)
    path = (page.parent / unquote(parts.path)).resolve() if parts.path else page
    if not path.exists():
        return None
    if parts.fragment and path.suffix == ".md" and parts.fragment not in list_anchors(path):
        return None
    return path


def test_reports_a_missing_file_and_a_missing_anchor(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# The `60 s` promise\n[a](#the-60-s-promise) [b](#other) ![c](other.png) `[d](code.md)`\n"
        "```sh\n# other\n```\n"
    )
    broken_links = [link for link in list_links(page) if not resolve_link(page, link)]
    assert broken_links == ["#other", "other.png"]


def test_relative_links_resolve():
    links = [(page, link) for page in list_files("*.md") for link in list_links(page)]
    assert len(links) > 500
    assert [f"{page}: {link}" for page, link in links if not resolve_link(page, link)] == []


def test_manual_paths_in_files_resolve():
    mentions = [
        (path, link.decode())
        for path in list_files("*")
        for link in re.findall(
            rb"(?<![\w-])(?<!\w/)docs/[\w/-]+\.md(?:#[\w-]+)?", path.read_bytes()
        )
    ]
    assert len(mentions) > 20
    readme = REPOSITORY_ROOT / "README.md"
    assert [f"{path}: {link}" for path, link in mentions if not resolve_link(readme, link)] == []


def test_index_lists_every_page():
    index = MANUAL_DIRECTORY / "README.md"
    listed_pages = {resolve_link(index, link) for link in list_links(index)}
    assert set(list_files("docs/*/*.md")) - listed_pages == set()
