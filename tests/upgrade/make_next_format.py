#!/usr/bin/env python3
"""Turn a copy of the source tree into a later release, by every change that docs/internals/formats.md allows.

Each peer message, directory entry and log record gains a field, every link carries a new message, and every
checkpoint is followed by a new record.
"""

import re
import sys
from pathlib import Path

# No two values are equal on the wire, so the field is never omitted as a default.
NEXT_FIELD = """
inline std::atomic<uint32_t> next_field_count = 0;
struct NextField {
  uint32_t value = ++next_field_count;
  bool operator==(const NextField&) const { return true; }
  std::strong_ordering operator<=>(const NextField&) const { return std::strong_ordering::equal; }
};
"""
FIELD_PATTERN = r"^  (?! |static|using)[\w:<>, ]+ \w+(?: = .*|\{.*\})?;"
STRUCT_PATTERN = re.compile(r"^struct (\w+) \{\n(.*?)^\};", re.MULTILINE | re.DOTALL)
STORED_STRUCT_PATTERN = r"\w+Record|NodeEntry|ChannelEntry|Membership|TrackConfig|ChannelSnapshot"


def replace_pattern(path: Path, pattern: str, replacement: str) -> None:
    text, match_count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.DOTALL)
    if match_count == 0:
        sys.exit(f"{path} does not match {pattern}")
    path.write_text(text)


def extend_struct(match: re.Match[str]) -> str:
    name, body = match.groups()
    has_tail = "EncodedTail" in body or "Body body" in body
    if has_tail or not ("MessageType type" in body or re.fullmatch(STORED_STRUCT_PATTERN, name)):
        return match[0]
    if "base_field_count" not in body:
        field_count = len(re.findall(FIELD_PATTERN, body, re.MULTILINE))
        body += f"  static constexpr size_t base_field_count = {field_count};\n"
    return f"struct {name} {{\n{body}  NextField next_field;\n}};"


def main() -> None:
    source = Path(sys.argv[1]) / "src"
    protocol = source / "protocol"
    for path in [*protocol.rglob("*.h"), source / "base/core/channel_config.h",
                 source / "channel/merge/merge_state.h"]:
        if path.name != "client_messages.h":
            path.write_text(STRUCT_PATTERN.sub(extend_struct, path.read_text()))
    replace_pattern(source / "base/core/identifiers.h", r"namespace tracksplit \{",
                    r"#include <atomic>\n\g<0>" + NEXT_FIELD)
    replace_pattern(source / "base/wire/frame_versions.h", " peer_protocol_version = ", r"\g<0>1 + ")
    replace_pattern(protocol / "stored/format_version.h", " stored_format_version = ", r"\g<0>1 + ")
    replace_pattern(protocol / "stored/log_records.h", r"(using Record =.*?)>;",
                    r"struct NextRecord { uint64_t value = 1; };\n\1, NextRecord>;")
    replace_pattern(source / "roles/merger/channel_leader.cpp", r"append\(state_.create_checkpoint[^;]*",
                    r"\g<0>, append(NextRecord{})")
    replace_pattern(protocol / "peer/link_messages.h", r"namespace tracksplit \{",
                    r"\g<0>\nstruct NextMessage { static constexpr MessageType type = 199; };")
    replace_pattern(source / "adapters/links/link_pool.cpp", r"link.send\(Echo\{.send_time",
                    r"link.send(NextMessage{}); \g<0>")
    replace_pattern(source / "adapters/links/link_pool.cpp", "frame.type == Heartbeat::type",
                    r"\g<0> || frame.type == NextMessage::type")


if __name__ == "__main__":
    main()
