"""A file whose blocks come from different moments and parted histories is read from its root.

That is a torn copy, and also what a reader meets after sleeping while its root's blocks were reused. The
result must be that root's page or an error. Checksums are perfect: a thing's checksum is its text.
"""
from itertools import product
from typing import Any, NamedTuple

from explorer import Model, Steps

Page = tuple[str, ...]


class Reference(NamedTuple):
    block: int
    digest: str


class Block(NamedTuple):
    kind: str
    seal: str  # the digest that it was written under
    content: Any


class Moment(NamedTuple):
    root: Reference
    page: Page
    image: Reference
    image_page: Page
    used: frozenset[int]


class State(NamedTuple):
    expected: Page = ()
    wants: str = "header"
    reference: Reference = Reference(0, "")
    image: Reference = Reference(0, "")
    version: Any = None
    served: Page | None = None


class Mixture(Model):
    guards = {
        "a root is checked against the reference to it": "stale page served",
        "a line is sealed with its map's digest": "stale page served",
        "a version is sealed with its bundle's digest": "stale page served",
        "a page is sealed with its image's digest": "stale page served",
        "a page built from a delta is checked": "stale page served",
        "a digest comes from the content, not from a birth number": "stale page served",
        "migration records each page's checksum": "stale page served",
    }
    must_reach = ("serves an image", "serves a version", "reports damage")

    def __init__(self, deep: bool, removed: str | None):
        super().__init__(deep, removed)
        self.ever: dict[int, list[Block]] = {}  # all that each block has held
        self.moments: list[Moment] = []
        for page in (("older", "older"), ("old", "old")):  # format 1 wrote in place, with no seal
            self.ever.setdefault(0, []).append(Block("image", "none", page))
        inherited = Moment(Reference(0, ""), page, Reference(0, "none"), page, frozenset({0}))
        records_checksums = self.has("migration records each page's checksum")
        self.branch(self.piece(inherited, 0, page, False, records_checksums), 1)

    def branch(self, before: Moment, birth: int) -> None:
        if birth <= (4 if self.deep else 3):
            for history, rewrites in product("ab", (False, True)):
                page = (before.page[1 if rewrites else 0], f"{history}{birth}")
                self.branch(self.piece(before, birth, page, rewrites, not rewrites), birth + 1)

    def piece(self, before: Moment, birth: int, page: Page, rewrites: bool, has_version: bool) -> Moment:
        written: list[int] = []

        def write(kind: str, content: Any) -> Reference:
            number = min(set(range(10)) - before.used - set(written))
            by_content = self.has("a digest comes from the content, not from a birth number")
            block = Block(kind, repr(content if by_content else birth), content)
            if block not in self.ever.setdefault(number, []):
                self.ever[number].append(block)
            written.append(number)
            return Reference(number, block.seal)

        image, image_page = (write("image", page), page) if rewrites else (before.image, before.image_page)
        delta = tuple(word if word != old else None for word, old in zip(page, image_page))
        bundle = write("version", (delta, page)) if has_version else None
        root = write("root", write("line", (image, bundle)))
        self.moments.append(Moment(root, page, image, image_page, frozenset({image.block, *written})))
        return self.moments[-1]

    def start(self) -> State:
        return State()

    def failure(self, state: State) -> str | None:
        return None if state.served in (None, state.expected) else "stale page served"

    def steps(self, state: State) -> Steps:
        if state.wants == "header":
            for moment in self.moments:
                yield "opens", State(moment.page, "root", moment.root)
        elif state.served is None:
            for block in self.ever[state.reference.block]:
                yield self.read(state, block)

    def read(self, state: State, block: Block) -> tuple[str, State]:
        guard = {
            "root": "a root is checked against the reference to it",
            "line": "a line is sealed with its map's digest",
            "version": "a version is sealed with its bundle's digest",
            "image": "a page is sealed with its image's digest",
        }[state.wants]
        under_delta = state.wants == "image" and state.version is not None
        sealed = block.seal == state.reference.digest or under_delta or not self.has(guard)
        if block.kind != state.wants or not sealed:
            return "reports damage", State()
        if state.wants == "root":
            return "reads the root", state._replace(wants="line", reference=block.content)
        if state.wants == "line":
            image, bundle = block.content
            wants = "version" if bundle else "image"
            return "reads the line", State(state.expected, wants, bundle or image, image)
        if state.wants == "version":
            after = state._replace(wants="image", reference=state.image, version=block.content)
            return "reads a version", after
        if not under_delta:
            return "serves an image", state._replace(served=block.content)
        delta, page_checksum = state.version
        page = tuple(word or old for word, old in zip(delta, block.content))
        if page != page_checksum and self.has("a page built from a delta is checked"):
            return "reports damage", State()
        return "serves a version", state._replace(served=page)
