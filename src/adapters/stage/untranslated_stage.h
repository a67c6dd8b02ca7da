#pragma once

#include "adapters/stage/stage.h"

namespace tracksplit {

/// Returns the stage of a language without a translator: each result is its input, marked as untranslated.
std::unique_ptr<Stage> create_untranslated_stage(Runtime& runtime, Stage::Listener& listener);

}  // namespace tracksplit
