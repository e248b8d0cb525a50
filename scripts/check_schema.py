"""Compares the encoded structs with their checked dump. See docs/design/formats/encoding.md."""

import argparse
import re
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from clang.cindex import Cursor, CursorKind, Diagnostic, TranslationUnit, TypeKind

SOURCE_DIRECTORY = Path(__file__).parent.parent / "src"
# A struct with one of these constants is a request, a metadata record or a file format.
MARKER_NAMES = ("kMethod", "kKeyPrefix", "kFormat")
# The encoded structs that have no marker, and are no member of another encoded struct.
UNMARKED_ROOTS = (
    "ClientConnection",
    "DirectoryIdentity",
    "DriveLabel",
    "Error",
    "EtcdHistory",
    "EtcdLogPosition",
    "Format2HomeTable",
    "FrameBody",
    "GroupTrailer",
    "HomeCheckpoint",
    "HomeJournalRecord",
    "Saved",
    "SegmentTable",
    "VolumeSample",
)
ROOT_PATTERN = re.compile(
    rf"static constexpr \S+ ({'|'.join(MARKER_NAMES)})\b|struct ({'|'.join(UNMARKED_ROOTS)}) {{"
)
TYPE_KINDS = (CursorKind.STRUCT_DECL, CursorKind.ENUM_DECL)

# Maps "Struct 3" or "Enumeration 3" to the declaration of the field or value with that number.
Schema = dict[str, str]


def get_qualified_name(declaration: Cursor) -> str:
    parent = declaration.semantic_parent
    is_nested = parent.kind in (CursorKind.STRUCT_DECL, CursorKind.CLASS_DECL)
    return (get_qualified_name(parent) + "::" if is_nested else "") + str(declaration.spelling)


def is_project_declaration(declaration: Cursor) -> bool:
    source_file = declaration.location.file
    return source_file is not None and SOURCE_DIRECTORY in Path(source_file.name).parents


def find_roots(scope: Cursor) -> Iterator[Cursor]:
    for child in filter(is_project_declaration, scope.get_children()):
        if child.kind == CursorKind.STRUCT_DECL and child.is_definition():
            members = {member.spelling: member for member in child.get_children()}
            if child.spelling in UNMARKED_ROOTS or members.keys() & MARKER_NAMES:
                yield child
            if "kMethod" in members:
                yield from find_used_types(members["Response"])
        if child.kind in (CursorKind.NAMESPACE, CursorKind.CLASS_DECL, CursorKind.STRUCT_DECL):
            yield from find_roots(child)


def find_used_types(member: Cursor) -> Iterator[Cursor]:
    """Yield the project's structs and enumerations in the type of member."""
    pending_types = [member.type]
    while pending_types:
        used_type = pending_types.pop().get_canonical()
        argument_count = used_type.get_num_template_arguments()
        declaration = used_type.get_declaration()
        if argument_count > 0:
            arguments = map(used_type.get_template_argument_type, range(argument_count))
            pending_types += [entry for entry in arguments if entry.kind != TypeKind.INVALID]
        elif declaration.kind in TYPE_KINDS and is_project_declaration(declaration):
            yield declaration


def format_field(field: Cursor) -> str:
    """Return the declaration of field, with its initializer."""
    source = Path(field.location.file.name).read_bytes()
    words = source[field.extent.start.offset : field.extent.end.offset].decode().split()
    return " ".join(words).replace("BoxedOptional<", "std::optional<")  # Their encodings are equal.


def extract_schema(path: Path) -> Schema:
    """Return the encoded structs that path declares or includes, and the types of their fields."""
    unit = TranslationUnit.from_source(
        str(path),
        ["-xc++", "-std=c++23", "-w", "-DSPDLOG_FMT_EXTERNAL", f"-I{SOURCE_DIRECTORY}"],
        options=TranslationUnit.PARSE_SKIP_FUNCTION_BODIES,
    )
    for diagnostic in unit.diagnostics:
        if diagnostic.severity >= Diagnostic.Error:
            raise RuntimeError(f"cannot parse {path}: {diagnostic}")
    schema = {}
    pending_declarations = list(find_roots(unit.cursor))
    while pending_declarations:
        declaration = pending_declarations.pop()
        name = get_qualified_name(declaration)
        if declaration.kind == CursorKind.ENUM_DECL:
            for value in declaration.get_children():
                if value.kind == CursorKind.ENUM_CONSTANT_DECL:
                    schema[f"{name} {value.enum_value}"] = value.spelling
            continue
        for number, field in enumerate(declaration.type.get_fields(), start=1):
            schema[f"{name} {number}"] = format_field(field)
            pending_declarations += find_used_types(field)
    return schema


def extract_source_schema() -> Schema:
    paths = [
        path
        for path in sorted([*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")])
        if not path.stem.endswith("_test") and ROOT_PATTERN.search(path.read_text())
    ]
    with ProcessPoolExecutor() as executor:
        schemas = executor.map(extract_schema, paths)
    return {key: declaration for schema in schemas for key, declaration in schema.items()}


def parse_schema(text: str) -> Schema:
    return dict(line.split(": ", 1) for line in text.splitlines())


def format_schema(schema: Schema) -> str:
    keys = sorted(schema, key=lambda key: (key.split()[0], int(key.split()[1])))
    return "".join(f"{key}: {schema[key]}\n" for key in keys)


def find_breaking_changes(checked: Schema, current: Schema) -> Iterator[str]:
    for key, declaration in checked.items():
        reserved = re.sub(r"^(.+?) (\w+)( = .*|\{.*)?$", r"Reserved<\1> \2", declaration)
        if current.get(key) not in (declaration, reserved):
            yield f"{key}: `{declaration}` has become `{current.get(key, 'nothing')}`"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dump", type=Path, help="the checked dump")
    parser.add_argument("--update", action="store_true", help="add compatible changes to the dump")
    arguments = parser.parse_args()
    checked = parse_schema(arguments.dump.read_text())
    current = extract_source_schema()
    if changes := list(find_breaking_changes(checked, current)):
        sys.exit("\n".join(["These changes break the encoding:", *changes]))
    if arguments.update:
        arguments.dump.write_text(format_schema(current))
    elif current != checked:
        sys.exit(f"{arguments.dump} is outdated; run `make docs`")


if __name__ == "__main__":
    main()
