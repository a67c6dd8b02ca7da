#pragma once

// Each function throws std::invalid_argument with a message that names the defective stage or field.

#include <fmt/format.h>
#include <stdexcept>
#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

template <class... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw std::invalid_argument(fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// `symbols` are the characters that may follow the first one, besides ASCII letters and digits.
void validate_name(std::string_view field, std::string_view name, size_t max_size, std::string_view symbols);
void validate_languages(const std::vector<std::string>& languages);
void validate_track_count(const PipelineConfig& pipeline, size_t language_count);
void validate_pipeline(const PipelineConfig& pipeline);

}  // namespace tracksplit
