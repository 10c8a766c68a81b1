"""A hook for MkDocs. Pages also link to the journal and the source, which are not on the site."""

import posixpath
import re
from pathlib import Path

LINK = re.compile(r"\[(?P<text>[^\]]+)\]\((?P<target>[^)#]+)[^)]*\)")


def on_page_markdown(markdown, *, page, config, files):
    """Turn each such link into its text and the file's path. MkDocs checks all the others."""

    def rewritten(link: re.Match) -> str:
        on_site = files.get_file_from_path(link["target"])
        if on_site and on_site.inclusion.is_included():
            return link[0]
        if not Path(config.docs_dir, link["target"]).exists():
            return link[0]
        path = posixpath.normpath(f"docs/{link['target']}")
        return f"`{path}`" if link["text"].startswith("`") else f"{link['text']} (`{path}`)"

    return LINK.sub(rewritten, markdown)
