#pragma once

#include <map>

#include "adapters/links/link_pool.h"
#include "protocol/peer/stream_messages.h"

namespace tracksplit {

inline SourceTime get_scripted_time(BundleIndex sequence) { return SourceTime(1h + 40ms * sequence); }

/// The committed output of one channel, which all scripted mergers share.
struct ScriptedChannel {
  static constexpr BundleIndex join_interval = 30;
  static constexpr BundleIndex cached_bundle_count = 15;
  static inline const std::vector<std::string> languages{"es", "fr"};

  /// The content depends only on the arguments, so tests can recompute it.
  static Bundle make_bundle(ChannelId channel, BundleIndex index, size_t output_index);
  /// Like make_bundle, but after a cut the payloads name its generation. A frame's payload starts with
  /// "NAME<REFERENCE ", where the reference is the name of the log's previous frame.
  Bundle make_log_bundle(ChannelId channel, BundleIndex index, size_t output_index) const;
  /// Continues the log from `shared_end` as `generation`.
  void cut_log(ChannelId generation, BundleIndex shared_end, std::optional<SourceTime> released_bound);

  Term term{1};
  NodeId leader = NodeId::none;
  BundleIndex first_retained_index = 0;
  /// By output.
  std::array<BundleIndex, 2> released_ends{};
  std::array<bool, 2> is_stalled{};
  /// Added to the start of a subscription without a cursor, as when the join point is no longer retained.
  BundleIndex join_offset = 0;
  /// Each further bundle has the units of the one that is this many before it.
  BundleIndex repeated_count = 0;
  bool is_ended = false;
  std::vector<OutputCut> cuts;
  /// The log lacks this many frames and packets before the first bundle after the last cut.
  BundleIndex lost_count = 0;
  /// If set, the outputs have captions, and this bundle of the last cut has the only one.
  std::optional<BundleIndex> caption_index;
  bool is_private = false;
  /// How long from now each further bundle is due. Its value at the subscription is the playout delay.
  Duration hold_time{};
  /// Delays the first part of a subscription that starts before the last cached_bundle_count bundles.
  Duration disk_read_time{};
};

/// Speaks the merger's side of stream_messages.h.
class ScriptedMerger {
 public:
  ScriptedMerger(Runtime& runtime, NodeId id, std::map<ChannelId, ScriptedChannel>& channels);

  const std::string& get_address() const { return address_; }
  size_t get_subscription_count() const { return subscriptions_.size(); }

 private:
  struct Subscription {
    LinkId link = LinkId::none;
    Subscribe request;
    BundleIndex next_video = 0;
    std::array<BundleIndex, 2> next_audio{};
    Instant start_time;
    Duration playout_delay{};
    Term term{};
  };

  void handle_message(Link& link, const WatchLeader& watch) {
    notified_terms_[{link.get_id(), watch.channel}] = Term{};
  }
  void handle_message(Link& link, const Subscribe& request);
  void handle_message(Link& link, const CloseStream& close);
  void send_updates();
  /// Returns true if the subscription has ended.
  bool send_parts(Subscription& subscription);

  Runtime& runtime_;
  NodeId id_;
  std::map<ChannelId, ScriptedChannel>& channels_;
  LinkPool links_;
  std::string address_;
  std::map<std::pair<LinkId, ChannelId>, Term> notified_terms_;
  std::vector<Subscription> subscriptions_;
  PeriodicTimer timer_;
};

}  // namespace tracksplit
