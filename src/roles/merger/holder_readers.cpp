#include "roles/merger/holder_readers.h"

#include <ranges>

namespace tracksplit {
namespace {

constexpr size_t max_reader_count = 256;

/// Returns the state at the last committed checkpoint of `log`, and ends it there if a takeover follows,
/// which that state would not list.
ChannelSnapshot take_snapshot(LogSummary& log) {
  const auto checkpoints = log.outline.get_checkpoints() | std::views::reverse;
  const auto last =
      std::ranges::find_if(checkpoints, [&](const auto& item) { return item.index <= log.commit_index; });
  const LogIndex index = last == checkpoints.end() ? log.outline.get_base_index() : last->index;
  if (get_generation_number(log.outline.get_entry_term(index)) != log.get_generation())
    log.commit_index = index;
  return last == checkpoints.end() ? ChannelSnapshot{} : decode<ChannelSnapshot>(last->value.snapshot);
}

void end_stream(Link& link, const StreamKey& stream) {
  link.send(CloseStream{stream, {ErrorCode::unavailable, "this merger has no further committed bundle"}});
}

}  // namespace

HolderReaders::Reader::Reader(ReplicaContext& context, Source source, const ChannelSnapshot& snapshot,
                              std::function<void()> request_flush)
    : log(context.store, std::move(source.log)),
      is_stored(std::move(source.is_stored)),
      deferred_frames(snapshot.takeovers.deferred_frames),
      outputs(context.runtime, log, context.environment.work_budget, context.clocks, snapshot,
              deferred_frames, std::move(request_flush)) {
  deferred_frames.is_pending = false;
}

HolderReaders::HolderReaders(ReplicaContext& context, std::function<const ReplicaLog*(ChannelId)> find_log)
    : context_(context),
      find_log_(std::move(find_log)),
      flush_timer_(context.runtime.create_timer([this] { send_bundles(); })) {}

std::optional<HolderReaders::Source> HolderReaders::choose_source(const ReadHolder& request) const {
  const ChannelId channel = request.subscription.stream.channel;
  std::vector<Source> sources;
  if (const ReplicaLog* log = find_log_(channel)) {
    const auto get_version = [](const ReplicaLog& item) {
      return std::pair(item.get_state().created_placement_version, item.get_truncation_count());
    };
    sources.push_back({log->summarize_log(), [=, this, version = get_version(*log)] {
                         const ReplicaLog* current = find_log_(channel);
                         return current != nullptr && get_version(*current) == version;
                       }});
  }
  if (const std::optional<ArchiveRange>& range = request.archive) {
    for (const auto& log : context_.archive.list_replicas(channel))
      sources.push_back({*log.lock(), [log] { return !log.expired(); }});
    std::erase_if(sources, [&](const Source& source) {
      const uint32_t number = source.log.get_generation();
      return number < range->first_generation_number || number >= range->end_generation_number;
    });
  }
  std::erase_if(sources, [](const Source& source) {
    return source.log.commit_index == source.log.outline.get_base_index();
  });
  if (sources.empty()) return std::nullopt;
  return std::move(*std::ranges::min_element(
      sources, {}, [](const Source& source) { return source.log.get_generation(); }));
}

void HolderReaders::open(Link& link, const ReadHolder& request) {
  const StreamKey& stream = request.subscription.stream;
  if (readers_.size() >= max_reader_count)
    return link.send(
        CloseStream{stream, {ErrorCode::capacity_exhausted, "this merger has too many readers"}});
  std::optional<Source> source = choose_source(request);
  if (!source) return end_stream(link, stream);
  const ChannelSnapshot snapshot = take_snapshot(source->log);
  const auto request_flush = [this] { flush_timer_->start_at(context_.runtime.now()); };
  Reader& reader = readers_.emplace_back(context_, std::move(*source), snapshot, request_flush);
  reader.link = &link;
  reader.stream = stream;
  reader.outputs.open(link, request.subscription,
                      request.archive ? request.archive->end_timestamp : SourceTime::max());
  request_flush();
}

void HolderReaders::close(const Link& link, const std::optional<StreamKey>& stream) {
  readers_.remove_if([&](Reader& reader) {
    if (reader.link != &link || reader.stream != stream.value_or(reader.stream)) return false;
    reader.outputs.close_all(link);
    return true;
  });
}

void HolderReaders::send_bundles() {
  // A merger with only archived or idle replicas runs no step that would update the budget.
  if (!readers_.empty()) context_.update_work_budget();
  readers_.remove_if([](Reader& reader) {
    if (reader.is_stored()) {
      reader.log.resume_reads([](LogIndex) { return false; });
      reader.outputs.publish(reader.log.get_commit_index());
      if (reader.outputs.has_replaying_subscriber()) return false;
    }
    reader.outputs.close_all(*reader.link);
    end_stream(*reader.link, reader.stream);
    return true;
  });
}

}  // namespace tracksplit
