"""Parse one file into parts. The result depends on nothing but the file's name and content."""

from retrycheck.model import grammar
from retrycheck.model.compiler.runtime import CompiledRuntime, compile_runtime
from retrycheck.model.errors import Diagnostic, InvalidModelError
from retrycheck.model.linking.interfaces import (
    Export,
    ServiceInterface,
    build_interface,
    compile_export,
)
from retrycheck.model.syntax.composer import Composer
from retrycheck.model.syntax.nodes import (
    Fragment,
    Node,
    ScalarNode,
    decode_fragment,
    encode_fragment,
    get_entries,
)
from retrycheck.model.syntax.reader import FailFastReader, NodeReader
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value

_NAMED_SECTIONS = ("topics", "externals", "flows", "procedures", "services")
_UNNAMED_SECTIONS = ("runtime", "bounds")


class Part(Value, frozen=True, array_like=True):
    """A fragment, and what can be compiled from it alone: `None` for `bounds` or an error."""

    fragment: Fragment
    location: Location
    compiled: Export | ServiceInterface | CompiledRuntime | None


class ParsedFile(Value, frozen=True):
    """`complete` is false if an error hides declarations. `size` includes expanded aliases."""

    parts: tuple[Part, ...]
    diagnostics: tuple[Diagnostic, ...]
    complete: bool
    size: int


def parse_file(name: str, content: bytes) -> ParsedFile:
    composer = Composer(name, content)
    reader = NodeReader(default_file=name)
    try:
        documents = composer.compose_documents()
        parts = [part for root in documents for part in _split_document(reader, name, root)]
    except InvalidModelError as error:
        return ParsedFile((), error.diagnostics, False, len(content))
    diagnostics = (*composer.diagnostics, *reader.diagnostics)
    size = len(content) + composer.alias_bytes
    return ParsedFile(tuple(parts), diagnostics, not reader.diagnostics, size)


def _split_document(reader: NodeReader, file: str, root: Node) -> list[Part]:
    if (model_hash := get_entries(root).get("model_hash")) is not None:
        message = "`model_hash` is a key of a JSON report, not of a model file"
        hint = "keep reports outside the model's directory, or start their names with a dot"
        reader.report(model_hash.get_key_location(), "unknown-key", message, hint)
        return []
    entries = reader.read_record(root, grammar.DOCUMENT)
    version = entries.get("format")
    if version is not None and not (type(version) is ScalarNode and version.text == "1"):
        message = "this release reads only `format: 1`"
        reader.report(version, "unsupported-format", message, "upgrade, or write `format: 1`")
        return []
    parts = [
        _build_part(section, name, file, node)
        for section in _NAMED_SECTIONS
        for name, node in reader.read_mapping(entries.get(section), f"`{section}`").items()
    ]
    return parts + [
        _build_part(section, "", file, entries[section])
        for section in _UNNAMED_SECTIONS
        if section in entries
    ]


def _build_part(section: str, name: str, file: str, node: Node) -> Part:
    fragment = encode_fragment(section, name, file, node)
    location = Location(file, node.key_line, node.key_column)
    try:
        match section:
            case "services":
                return Part(fragment, location, build_interface(name, node))
            case "topics" | "externals" | "flows" | "procedures":
                return Part(fragment, location, compile_export(FailFastReader(), [fragment], node))
            case "runtime":
                # Only decoded nodes have the file name, which the locations of the result need.
                return Part(
                    fragment, location, compile_runtime(FailFastReader(), decode_fragment(fragment))
                )
    except InvalidModelError:
        pass  # The linker compiles the fragment again, and reports the errors.
    return Part(fragment, location, None)
