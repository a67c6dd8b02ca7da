#pragma once

// The binary encoding of all messages and log records: the fields of a struct in declaration order, integers
// little-endian, a u32 count before a sequence, and a u8 tag before an optional or a variant. Payloads are
// shared with the buffer that they were decoded from, never copied.
//
// A struct that declares `base_field_count` may have more fields than that. Those travel in an extension
// after the outermost value, so data and programs from before they were added remain compatible.

#include "base/wire/decoder.h"
#include "base/wire/encoder.h"
