// Arbitrary bytes as a stream and as a message body. Anything that is accepted must encode to the same bytes,
// unknown extensions aside, and how the stream is divided into reads must not matter.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/core/check.h"
#include "base/net/frame_splitter.h"
#include "protocol/client/cue_messages.h"
#include "protocol/client/seal_message.h"
#include "protocol/peer/activity_messages.h"
#include "protocol/peer/channel_rank.h"
#include "protocol/peer/control_messages.h"
#include "protocol/peer/cue_messages.h"
#include "protocol/peer/early_release_messages.h"
#include "protocol/peer/holder_messages.h"
#include "protocol/peer/lease_messages.h"
#include "protocol/peer/link_messages.h"
#include "protocol/peer/reachability_messages.h"
#include "protocol/peer/reference_messages.h"
#include "protocol/peer/replay_messages.h"
#include "protocol/peer/replication_messages.h"
#include "protocol/peer/stage_check_messages.h"
#include "protocol/peer/stream_messages.h"
#include "protocol/peer/takeover_messages.h"
#include "protocol/peer/watch_messages.h"
#include "protocol/stored/cluster_event.h"

namespace tracksplit {
namespace {

template <class Value>
constexpr bool has_one_encoding() {
  if constexpr (codec_detail::Leaf<Value> || codec_detail::has_added_fields<Value>()) {
    return codec_detail::Leaf<Value> && !codec_detail::Variant<Value>;
  } else if constexpr (codec_detail::Sequence<Value> || codec_detail::Optional<Value>) {
    return has_one_encoding<typename Value::value_type>();
  } else {
    return []<size_t... Index>(std::index_sequence<Index...>) {
      return (has_one_encoding<boost::pfr::tuple_element_t<Index, Value>>() && ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<Value>>());
  }
}

/// Terminates if the program's own encoding is refused.
template <class Message>
bool is_stable(const Bytes& encoded) noexcept {
  return encode_to_bytes(decode<Message>(encoded)) == encoded;
}

template <class Message>
void check_round_trip(const Bytes& body) {
  try {
    const Bytes encoded = encode_to_bytes(decode<Message>(body));
    TRACKSPLIT_CHECK(is_stable<Message>(encoded));
    // An extension and the size of an alternative have several encodings; everything else has one.
    if constexpr (has_one_encoding<Message>())
      TRACKSPLIT_CHECK(body.as_text().starts_with(encoded.as_text()));
  } catch (const ProtocolError&) {
    // Refusal is the correct answer to malformed input.
  }
}

template <class... Messages>
constexpr std::array message_checks{&check_round_trip<Messages>...};

constexpr auto all_message_checks = message_checks<
    Error, Heartbeat, PublishRequest, PublishAccepted, PublishUnit, PublishAck, PublishEnd, WatchRequest,
    WatchAccepted, Bundle, WatchEnded, RegisterNode, RedirectNode, DirectoryUpdate, ChannelConfigNotice,
    FetchDirectory, FetchedDirectory, OpenChannel, OpenChannelReply, ReportChannel, RequestTakeover,
    ReportLoad, DrainNode, AdminRequest, AdminReply, OfferLease, ResumeLease, DetachLease, ReserveLease,
    LeaseAccepted, LeaseRefused, ReleaseLease, Work, WorkResult, ProbeLease, LeaseWarm, FlushLease,
    PauseLease, ProcessorLoad, Hello, StatusRequest, StatusReply, SilenceReport, Append, AppendReply,
    VoteRequest, VoteReply, TakeLeadership, RecoveryQuery, RecoveryAnswer, RecoveryFetch, RecoveryEntries,
    HistoryRequest, HistoryReply, RelayedClocks, IngestClock, WatchLeader, UnwatchLeader, LeaderNotice,
    CloseStream, OpenInput, InputUnit, EndInput, InputProgress, Subscribe, ReportAudience, SubscribeAccepted,
    VideoPart, AudioPart, OutputEnded, SwitchServer, ServerBusy, MergerLag, ReplayOffer, ReplayRequest,
    ReplayUnit, ReplayEnd, PublishReplayEnd, IngestSealed, ReplayFinished, LogBehind, UnitsLost, PublishTerm,
    PublishReplayRequest, PublishReplayUnit, CheckStage, CheckStageReply, ReportActivity, RepeatActivity,
    ReportUnreachable, EventQuery, EventPage, WatchNames, WatchConfirmed, FetchName, NameEntries, ViewBuckets,
    MergerChannels, BundleCues, TimelineUpdate, PublishCue, PublishCueOutcome, PublishKeptCue, SubmitCue,
    InputCue, InputCueOutcome, ReplayCues, PayloadRequest, PayloadReply, VideoReferences, ReadHolder,
    PublishSeal, RequestEarlyRelease, ReleaseCondition, EntriesCommitted, EntriesSynced, LogEntry>;

/// Returns the frames of `stream`, encoded again, and the text of the error that ended it.
std::string split_stream(const Bytes& stream, size_t read_size) {
  constexpr size_t max_body_size = 1024;
  FrameSplitter splitter;
  std::string result;
  try {
    for (size_t offset = 0; offset < stream.size(); offset += read_size) {
      splitter.add_input(stream.slice(offset, std::min(read_size, stream.size() - offset)));
      while (const auto frame = splitter.take_frame(max_body_size)) {
        TRACKSPLIT_CHECK(frame->body.size() <= max_body_size);
        result += encode_to_bytes(*frame).as_text();
      }
    }
  } catch (const ProtocolError& error) {
    result += error.what();
  }
  return result;
}

}  // namespace
}  // namespace tracksplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tracksplit;
  FuzzedDataProvider provider(data, size);
  const auto check_message = provider.PickValueInArray(all_message_checks);
  const auto read_size = provider.ConsumeIntegralInRange<size_t>(1, 64);
  const Bytes input = Bytes::copy_from(provider.ConsumeRemainingBytesAsString());
  check_message(input);
  TRACKSPLIT_CHECK(split_stream(input, read_size) == split_stream(input, input.size()));
  return 0;
}
