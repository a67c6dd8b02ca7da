#pragma once

// The input limits bound the source units of a bundle, but not the stages' results or the late captions.

#include "base/core/bundle.h"

namespace tracksplit {

/// False if `audio` fits into one message beside the largest group of pictures.
bool may_exceed_bundle_size(const BundleAudio& audio);

/// If the bundle exceeds one message, marks the largest units of `audio` as withheld fallback, captions
/// first. A bundle that fits is never changed, so the logs of earlier releases yield the same ones.
void limit_bundle_size(BundleAudio& audio, const BundleVideo& video);

}  // namespace tracksplit
