/* Entries on two of three voters, and an edge that releases them before their leader knows of the commit. See README.md.
 *
 * A log has the term of every entry up to its end, also of those that it has skipped or deleted, because its last
 * entry implies them. A request and its reply are one step, except for a deletion and the edge's two messages. */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif

#define get_bit(number) (1 << (number))
#define contains(set, number) (((set) & get_bit(number)) != 0)
#define get_range(last) (get_bit((last) + 1) - 2)
#define entry_term(node, index) entry_terms[(node) * (MAX_INDEX + 1) + (index)]
#define get_rank(node) (entry_term(node, last_index[node]) * (MAX_INDEX + 1) + last_index[node])
#define has_same_entry(left, right, index) \
  ((index) <= last_index[left] && (index) <= last_index[right] && entry_term(left, index) == entry_term(right, index))
#define stores_all(node, last) ((get_range(last) & ~stored[node]) == 0)
#define has_copy(node, index) (contains(stored[node], index) && entry_term(node, index) == released_terms[index])

byte term[3];
bool is_leader[3];
byte entry_terms[3 * (MAX_INDEX + 1)];
byte last_index[3];
byte commit_index[3];
/* The set of the indexes whose entries are on the disk. */
byte stored[3];
byte latest_term;

/* An append that makes the node a standby, on its way. */
byte deletion_term[3];
byte deletion_index[3];

/* What the edge has from a leader, and from a follower. */
byte condition_term;
byte condition_index;
byte notice_term;
byte notice_index;

/* By index: the term of the entry that viewers have got. */
byte released_terms[MAX_INDEX + 1];

hidden byte loop_index;
hidden byte match_index;

inline check_copies() {
  for (loop_index : 1 .. MAX_INDEX) {
    assert(released_terms[loop_index] == 0 ||
           has_copy(0, loop_index) + has_copy(1, loop_index) + has_copy(2, loop_index) >= 2)
  }
  skip
}

inline release_entry(index, released_term) {
  assert(released_terms[index] == 0 || released_terms[index] == released_term);
  released_terms[index] = released_term
}

inline adopt_term(node, new_term) {
  is_leader[node] = is_leader[node] && new_term <= term[node];
  term[node] = (new_term > term[node] -> new_term : term[node])
}

inline find_match(node, source) {
  match_index = 0;
  for (loop_index : 1 .. MAX_INDEX) {
    match_index = (has_same_entry(node, source, loop_index) -> loop_index : match_index)
  }
  skip
}

/* Replaces the entries after the match by those of `source` up to `last`, without storing them. */
inline copy_terms(node, source, last) {
  stored[node] = stored[node] & get_range(match_index);
  last_index[node] = last;
  for (loop_index : 1 .. MAX_INDEX) {
    entry_term(node, loop_index) = (loop_index <= last_index[node] -> entry_term(source, loop_index) : 0)
  }
  skip
}

inline copy_next_entry(node, source) {
  find_match(node, source);
  if
  :: contains(stored[source], match_index + 1) ->
    printf("node %d copies index=%d from node %d\n", node, match_index + 1, source);
    copy_terms(node, source, match_index + 1);
    stored[node] = stored[node] | get_bit(last_index[node]);
    check_copies()
  :: else
  fi
}

#ifdef WITH_SKIP_BEYOND_COMMIT
#define get_skip_index(leader) last_index[leader]
#else
#define get_skip_index(leader) commit_index[leader]
#endif

inline skip_entries(node, leader) {
  adopt_term(node, term[leader]);
  find_match(node, leader);
  if
  :: match_index < get_skip_index(leader) ->
    printf("node %d skips to index=%d\n", node, get_skip_index(leader));
    copy_terms(node, leader, get_skip_index(leader));
    check_copies()
  :: else
  fi
}

inline commit_entries(leader, follower) {
  find_match(leader, follower);
  if
  :: match_index > commit_index[leader] && entry_term(leader, match_index) == term[leader] ->
    printf("node %d commits index=%d\n", leader, match_index);
    commit_index[leader] = match_index;
    for (loop_index : 1 .. match_index) { release_entry(loop_index, entry_term(leader, loop_index)) }
    check_copies()
  :: else
  fi
}

#ifdef WITH_DELETION_AT_COMMIT
#define holds_commit(holder, leader) true
#elif defined(WITH_SKIPPED_ENTRIES_AS_HELD)
#define holds_commit(holder, leader) has_same_entry(holder, leader, commit_index[leader])
#else
#define holds_commit(holder, leader) \
  (has_same_entry(holder, leader, commit_index[leader]) && stores_all(holder, commit_index[leader]))
#endif
#ifdef WITH_TAIL_OF_ANY_VOTER
#define is_more_current(voter, node) (last_index[voter] > 0)
#else
#define is_more_current(voter, node) (get_rank(voter) > get_rank(node))
#endif
#ifdef WITH_NOTICE_OF_ANY_TERM
#define is_notice_current true
#else
#define is_notice_current (notice_term == condition_term)
#endif

/* The appends of one term arrive in order, so a later one follows the deletion. */
#define can_send(leader, node) (is_leader[leader] && term[node] <= term[leader] && deletion_term[node] != term[leader])

#define PEER_ACTIONS(peer, other) \
  :: d_step { latest_term < MAX_TERM && get_rank(peer) <= get_rank(self) && stores_all(self, last_index[self]) -> \
              latest_term++; printf("node %d leads term=%d\n", self, latest_term); \
              adopt_term(self, latest_term); adopt_term(peer, latest_term); is_leader[self] = true } \
  :: d_step { can_send(self, peer) -> adopt_term(peer, term[self]); copy_next_entry(peer, self) } \
  :: d_step { can_send(self, peer) -> skip_entries(peer, self) } \
  :: d_step { can_send(self, peer) && term[peer] == term[self] -> commit_entries(self, peer) } \
  :: d_step { can_send(self, peer) && term[peer] == term[self] -> \
              find_match(self, peer); notice_term = term[self]; notice_index = match_index } \
  :: d_step { can_send(self, peer) && commit_index[self] > 0 && term[other] == term[self] && \
              deletion_term[other] != term[self] && holds_commit(other, self) -> \
              deletion_term[peer] = term[self]; deletion_index[peer] = commit_index[self] } \
  :: d_step { !is_leader[self] && is_more_current(peer, self) -> \
              adopt_term(self, term[peer]); copy_next_entry(self, peer) } \
  :: d_step { !is_leader[self] && has_same_entry(self, peer, last_index[self]) -> \
              stored[self] = stored[self] | stored[peer] & get_range(last_index[self]) }

proctype run_voter(byte self) {
end:
  do
  PEER_ACTIONS((self + 1) % 3, (self + 2) % 3)
  PEER_ACTIONS((self + 2) % 3, (self + 1) % 3)
  :: d_step {
    is_leader[self] && last_index[self] < MAX_INDEX ->
    last_index[self]++;
    entry_term(self, last_index[self]) = term[self];
    stored[self] = stored[self] | get_bit(last_index[self])
  }
  :: d_step {
    is_leader[self] && entry_term(self, last_index[self]) == term[self] ->
    condition_term = term[self];
    condition_index = last_index[self]
  }
  :: d_step {
    deletion_term[self] != 0 ->
    if
    :: deletion_term[self] == term[self] && last_index[self] <= deletion_index[self] ->
      printf("node %d deletes its entries\n", self);
      stored[self] = 0;
      check_copies()
    :: else
    fi;
    deletion_term[self] = 0;
    deletion_index[self] = 0
  }
  od
}

proctype run_edge() {
end:
  do
  :: d_step {
    condition_index > 0 && is_notice_current && notice_index >= condition_index ->
    printf("the edge releases index=%d\n", condition_index);
    release_entry(condition_index, condition_term);
    check_copies()
  }
  od
}

init {
  atomic {
    run run_voter(0);
    run run_voter(1);
    run run_voter(2);
    run run_edge()
  }
}
