#include "media/stages/text_image.h"

#include <fmt/format.h>
#include <pango/pangocairo.h>

#include <memory>

namespace tracksplit {
namespace {

constexpr int max_character_count = 200;

using Layout = std::unique_ptr<PangoLayout, decltype(&g_object_unref)>;

Layout create_layout(const std::string& text, int font_size) {
  const std::unique_ptr<PangoContext, decltype(&g_object_unref)> context(
      pango_font_map_create_context(pango_cairo_font_map_get_default()), g_object_unref);
  const std::unique_ptr<PangoFontDescription, decltype(&pango_font_description_free)> font(
      pango_font_description_from_string(fmt::format("Noto Sans, sans-serif {}px", font_size).c_str()),
      pango_font_description_free);
  Layout layout(pango_layout_new(context.get()), g_object_unref);
  pango_layout_set_font_description(layout.get(), font.get());
  pango_layout_set_text(layout.get(), text.c_str(), -1);
  return layout;
}

}  // namespace

void check_text(const std::string& key, const std::string& text) {
  const auto character_count = g_utf8_strlen(text.c_str(), -1);
  if (character_count > max_character_count) {
    throw std::invalid_argument(
        fmt::format("parameter {} has character_count={}, above max_character_count={}", key, character_count,
                    max_character_count));
  }
  if (const int missing_count = pango_layout_get_unknown_glyphs_count(create_layout(text, 16).get())) {
    throw std::invalid_argument(fmt::format(
        "parameter {}=\"{}\" has {} characters that no installed font has: install fonts-noto-core, "
        "fonts-noto-cjk and fonts-noto-color-emoji",
        key, text, missing_count));
  }
}

cv::Mat render_text(const std::string& text, int font_size, int max_width) {
  const cv::Size padding(font_size / 2, font_size / 6);
  const Layout layout = create_layout(text, font_size);
  pango_layout_set_width(layout.get(), std::max(max_width - 2 * padding.width, font_size) * PANGO_SCALE);
  pango_layout_set_wrap(layout.get(), PANGO_WRAP_WORD_CHAR);
  PangoRectangle bounds{};
  pango_layout_get_pixel_extents(layout.get(), nullptr, &bounds);

  cv::Mat image(cv::Size(bounds.width, bounds.height) + padding * 2, CV_8UC4, cv::Scalar(0, 0, 0, 255));
  const std::unique_ptr<cairo_surface_t, decltype(&cairo_surface_destroy)> surface(
      cairo_image_surface_create_for_data(image.data, CAIRO_FORMAT_ARGB32, image.cols, image.rows,
                                          static_cast<int>(image.step)),
      cairo_surface_destroy);
  const std::unique_ptr<cairo_t, decltype(&cairo_destroy)> canvas(cairo_create(surface.get()), cairo_destroy);
  cairo_set_source_rgb(canvas.get(), 1, 1, 1);
  // Right-to-left text ends at the layout's right edge, so its bounds do not start at zero.
  cairo_move_to(canvas.get(), padding.width - bounds.x, padding.height - bounds.y);
  pango_cairo_show_layout(canvas.get(), layout.get());
  cairo_surface_flush(surface.get());
  return image;
}

}  // namespace tracksplit
