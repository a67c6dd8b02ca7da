/* Head-first repair: skipping, fragments, backfill, and the deletion of former members' copies. See README.md.
 *
 * Consensus is taken as given: there is one committed log, and the voters change in one step. Nodes 0, 1 and 2
 * are the first voters. Each further node may replace any voter, and so may a retiring node. */

#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif
#ifndef MAX_LOST_COUNT
#define MAX_LOST_COUNT 1
#endif
/* Only this node counts the peers that lack an entry. That affects no other node, so one stands for all. */
#ifndef OBSERVED_NODE
#define OBSERVED_NODE 3
#endif

#define get_bit(number) (1 << (number))
#define contains(set, number) (((set) & get_bit(number)) != 0)
#define has_two(set) (((set) & ((set) - 1)) != 0)
#define get_range(last_index) (get_bit((last_index) + 1) - 2)

/* Sets of indexes: the committed entries on a disk, and those of a leader that was deposed. The log is the
 * range after `base`; whatever lies below it is a fragment. A log with base 0 has its whole history. */
byte committed[NODE_COUNT];
byte divergent[NODE_COUNT];
byte base[NODE_COUNT];
/* The log equals the committed one up to here. */
byte matched_index[NODE_COUNT];
/* Backfill: the peers that lacked the entry at the base in this round, and whether one round is over. */
byte absent_nodes[NODE_COUNT];
bool is_second_round[NODE_COUNT];

byte commit_index;
byte voters = 7;
byte retiring_nodes;
byte lost_nodes;
byte next_node = 3;
/* A leader's report that allows the deletion is on its way to the coordinator. */
bool has_report;
byte lost_count;
bool has_diverged;

hidden byte other;
hidden byte log_index;
hidden byte nodes;

#define collect_nodes(condition) \
  nodes = 0; \
  for (other : 0 .. NODE_COUNT - 1) { nodes = nodes | (condition) << other }
#define is_live_voter(node) contains(voters & ~lost_nodes, node)
#define is_caught_up(node) (is_live_voter(node) && matched_index[node] == commit_index)
#define holds_entry(node, index) contains(committed[node] | divergent[node], index)

inline check_copies() {
  for (log_index : 1 .. commit_index) {
    collect_nodes(contains(committed[other], log_index));
    /* Only the loss of a disk takes an entry below two copies. */
    assert(has_two(nodes) || (nodes != 0 && lost_count == 1) || lost_count > 1)
  }
  skip
}

inline check_log(node) {
  assert((get_range(matched_index[node]) & ~get_range(base[node]) & ~committed[node]) == 0)
}

inline set_base(node, index) {
  base[node] = index;
  absent_nodes[node] = 0;
  is_second_round[node] = false
}

inline erase_node(node) {
  committed[node] = 0;
  divergent[node] = 0;
  matched_index[node] = 0;
  set_base(node, 0)
}

inline append_entry(node) {
  matched_index[node]++;
  committed[node] = committed[node] | get_bit(matched_index[node]);
  divergent[node] = divergent[node] & get_range(base[node])
}

inline skip_to(node, index) {
  printf("node %d skips to index=%d\n", node, index);
#ifdef WITHOUT_FRAGMENTS
  erase_node(node);
#endif
  divergent[node] = divergent[node] & get_range(index);
  matched_index[node] = index;
  set_base(node, index);
  check_copies()
}

#ifdef WITH_HOLDER_IGNORING_TERMS
#define can_serve(node, index) holds_entry(node, index)
#else
#define can_serve(node, index) contains(committed[node], index)
#endif
#ifdef WITH_JOIN_IGNORING_TERMS
#define can_join(node) holds_entry(node, base[node])
#else
#define can_join(node) contains(committed[node], base[node])
#endif

inline fetch_entry(node, peer) {
  printf("node %d fetches index=%d from node %d\n", node, base[node], peer);
  committed[node] = committed[node] & ~get_bit(base[node]) | committed[peer] & get_bit(base[node]);
  divergent[node] = divergent[node] & ~get_bit(base[node]) | divergent[peer] & get_bit(base[node]);
  set_base(node, base[node] - 1);
  do
  :: can_join(node) -> base[node]--
  :: else -> break
  od;
  check_log(node)
}

/* A node that was deleted or lost counts as absent at once, even if this node's directory does not show that. */
inline finish_round(node) {
  printf("node %d finds no holder of index=%d\n", node, base[node]);
#ifdef WITHOUT_SECOND_ROUND
  is_second_round[node] = true;
#endif
  /* The history counts as lost, which expires cursors, only beyond the promise. */
  assert(!is_second_round[node] || lost_count > 1);
  is_second_round[node] = true;
  absent_nodes[node] = 0
}

/* The new voter has the head from any checkpoint on, and the change commits on two of the new voters. */
inline replace_voter(leaving, joining) {
  printf("node %d replaces node %d\n", joining, leaving);
  voters = voters & ~get_bit(leaving) | get_bit(joining);
  retiring_nodes = retiring_nodes & ~get_bit(joining) | get_bit(leaving);
  has_report = false;
  if
  :: matched_index[joining] < commit_index -> skip_to(joining, commit_index)
  :: else
  fi
}

#define has_other_caught_up_voter(node) \
  (is_caught_up((node + 1) % NODE_COUNT) || is_caught_up((node + 2) % NODE_COUNT) || \
   is_caught_up((node + 3) % NODE_COUNT) || (NODE_COUNT > 4 && is_caught_up((node + 4) % NODE_COUNT)) || \
   (NODE_COUNT > 5 && is_caught_up((node + 5) % NODE_COUNT)))

#define PEER_ACTIONS(peer) \
  :: d_step { base[self] != 0 && can_serve(peer, base[self]) -> fetch_entry(self, peer) } \
  :: d_step { self == OBSERVED_NODE && base[self] != 0 && !can_serve(peer, base[self]) && \
              contains((voters | retiring_nodes) & ~lost_nodes, peer) -> \
              absent_nodes[self] = absent_nodes[self] | get_bit(peer) } \
  :: d_step { commit_index < MAX_INDEX && self < peer && is_caught_up(self) && is_caught_up(peer) -> \
              printf("nodes %d and %d commit an entry\n", self, peer); \
              append_entry(self); append_entry(peer); commit_index++ } \
  :: d_step { contains(voters, self) && contains(retiring_nodes & ~lost_nodes, peer) && \
              has_other_caught_up_voter(self) -> replace_voter(self, peer) }

proctype run_replica(byte self) {
end:
  do
  PEER_ACTIONS((self + 1) % NODE_COUNT)
  PEER_ACTIONS((self + 2) % NODE_COUNT)
  PEER_ACTIONS((self + 3) % NODE_COUNT)
#if NODE_COUNT > 4
  PEER_ACTIONS((self + 4) % NODE_COUNT)
#endif
#if NODE_COUNT > 5
  PEER_ACTIONS((self + 5) % NODE_COUNT)
#endif
  :: d_step { is_live_voter(self) && matched_index[self] < commit_index -> append_entry(self); check_log(self) }
  :: d_step { is_live_voter(self) && matched_index[self] < commit_index -> skip_to(self, commit_index) }
  :: d_step { is_live_voter(self) && matched_index[self] + 1 < commit_index -> skip_to(self, commit_index - 1) }
  :: d_step {
    self == OBSERVED_NODE && base[self] != 0 && is_caught_up(self) &&
    ((voters | retiring_nodes) & ~(lost_nodes | absent_nodes[self] | get_bit(self))) == 0 ->
    finish_round(self)
  }
  :: d_step {
    !has_diverged && is_caught_up(self) ->
    printf("node %d appends entries that never commit\n", self);
    has_diverged = true;
    divergent[self] = get_range(MAX_INDEX) & ~get_range(commit_index)
  }
  :: d_step {
    next_node < NODE_COUNT && contains(voters, self) && has_other_caught_up_voter(self) ->
    replace_voter(self, next_node);
    next_node++
  }
  :: d_step {
    lost_count < MAX_LOST_COUNT && contains((voters | retiring_nodes) & ~lost_nodes, self) ->
    printf("node %d is lost\n", self);
    lost_count++;
    lost_nodes = lost_nodes | get_bit(self);
    erase_node(self)
  }
  od
}

proctype run_coordinator() {
end:
  do
  :: d_step {
    retiring_nodes != 0 && !has_report ->
    collect_nodes(is_caught_up(other) && base[other] == 0);
#ifdef WITH_DELETION_AT_ONE_COPY
    has_report = nodes != 0
#else
    has_report = has_two(nodes)
#endif
  }
  :: d_step {
    has_report ->
    printf("the retiring nodes delete their copies\n");
    for (other : 0 .. NODE_COUNT - 1) {
      if
      :: contains(retiring_nodes, other) -> erase_node(other)
      :: else
      fi
    }
    retiring_nodes = 0;
    has_report = false;
    check_copies()
  }
  od
}

init {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) { run run_replica(node) }
    run run_coordinator()
  }
}
