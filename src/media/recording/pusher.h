#pragma once

#include "media/recording/export_context.h"

namespace tracksplit {

/// Sends one output to an RTMP server, from its latest keyframe to its end. Throws std::runtime_error, whose
/// text never has the URL.
void push_output(const ExportContext& context, const PushTask& task, const std::string& ca_file);

}  // namespace tracksplit
