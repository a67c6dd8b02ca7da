#pragma once

#include "roles/coordinator/pipelines/pipeline.h"

namespace tracksplit {

/// The stages of the default graph: video; denoise -> captions; denoise -> translate.<language>.
struct DefaultStages {
  StageConfig video;
  StageConfig denoise;
  StageConfig captions;
  StageConfig translate;
};

/// The default graph, named "synthetic".
PipelineConfig make_synthetic_pipeline(const DefaultStages& stages);
/// The same with the default synthetic work.
PipelineConfig make_synthetic_pipeline();

/// The languages for which the bundled translator has a default engine and voice.
std::vector<std::string> list_bundled_languages();
/// The bundled stages for H.264 and AAC, named "media", as docs/integrating/stages.md shows them.
PipelineConfig make_media_pipeline();
/// The same, named "dubbed", with translations that are delayed so that each starts with its sentence.
PipelineConfig make_dubbed_pipeline();

/// If the bundled translator gives `pipeline` its audio, offers the English audio that it reads as the
/// original, unless that is the input of a private stage.
void add_default_original_output(PipelineConfig& pipeline);

/// For a configured pipeline that lists no `languages`: selects those that its real audio can be in.
void set_default_languages(PipelineConfig& pipeline);

/// The video stage is the bundled blur for all faces, and its fallback is withheld.
bool blurs_faces(const PipelineConfig& pipeline);
/// Whether the pipeline `name` lacks the private video stages of `required_name`, or the bundled blur if that
/// is empty.
bool lacks_video_privacy(const std::vector<PipelineConfig>& pipelines, const std::string& name,
                         const std::string& required_name);

}  // namespace tracksplit
