/* The restart rule of src/channel/replication and the choice of the log that a takeover adopts, together with
 * a membership change. See README.md.
 *
 * Nodes 0, 1 and 2 are the voters, and node 3 replaces node 2. A request and its reply are one step. What
 * the sender learned (a vote, an acknowledgement, an answer) stays valid for it however the peer changes
 * afterwards, which is what a delayed reply amounts to. */

/* At most 3. */
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
/* Restarts that lose synced state. The next one waits until the previous node has recovered. */
#ifndef MAX_ROLLBACK_COUNT
#define MAX_ROLLBACK_COUNT 1
#endif
/* Restarts that keep synced state, at any time. */
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 0
#endif
/* Nodes that stop for good and are declared lost. Above zero, MAX_TERM must be below 3. */
#ifndef MAX_LOST_COUNT
#define MAX_LOST_COUNT 0
#endif
/* Further rounds of queries by a node that has adopted its term, but has not reached the required entry. */
#ifndef MAX_REOPEN_COUNT
#define MAX_REOPEN_COUNT 0
#endif
/* Whether the directory may list node 2 again after its removal, which creates an empty replica there. */
#ifndef MAY_RECREATE
#define MAY_RECREATE 0
#endif
/* Shortens a search with MAY_RECREATE to the rollbacks that follow the re-creation. */
#ifndef ROLLS_BACK_LAST
#define ROLLS_BACK_LAST 0
#endif

#define NODE_COUNT 4
#define ALL_NODES 15
/* With 3, the log starts on two voters and gains node 3 as a third. */
#ifndef OLD_VOTERS
#define OLD_VOTERS 7
#endif
#define NEW_VOTERS 11
#define LEAVING_NODE 2
#define JOINING_NODE 3
#define get_bit(node) (1 << (node))
#define is_majority(nodes, voters) (((nodes) & (voters) & (((nodes) & (voters)) - 1)) != 0)

/* The steps of the change, in order. The first four are log entries. */
#define ADDING_LEARNER 0   /* The old voters, and node 3 as a learner. */
#define JOINT 1
#define REMOVING_LEARNER 2 /* The new voters, and node 2 as a learner. */
#define CHANGED 3
#define UNCHANGED 4        /* The founding membership, in force in an empty log. */
#define NO_MEMBERSHIP 5    /* The empty log of a replica that was added to the running channel. */
#define uses_old_voters(membership) ((membership) <= JOINT || (membership) == UNCHANGED)
#define uses_new_voters(membership) ((membership) >= JOINT && (membership) <= CHANGED)
#define get_voters(membership) (uses_old_voters(membership) * OLD_VOTERS | uses_new_voters(membership) * NEW_VOTERS)
#define get_members(membership) (get_voters(membership) | ((membership) < CHANGED) * (OLD_VOTERS | NEW_VOTERS))
#define is_quorum(nodes, membership) \
  ((!uses_old_voters(membership) || is_majority(nodes, OLD_VOTERS)) && \
   (!uses_new_voters(membership) || is_majority(nodes, NEW_VOTERS)))
#define has_any_majority(nodes, membership) \
  ((uses_old_voters(membership) && is_majority(nodes, OLD_VOTERS)) || \
   (uses_new_voters(membership) && is_majority(nodes, NEW_VOTERS)))

/* A log is an integer with four bits per entry: the term, and the membership in force from that entry on.
 * Term starts and membership entries stand for all data. */
#define make_entry(term, membership) ((term) << 2 | (membership))
#define get_prefix(entries, count) ((entries) & ((1 << 4 * (count)) - 1))
#define get_entry(node, index) ((log[node] << 4 >> 4 * (index)) & 15)
#define get_membership(node) \
  ((get_entry(node, length[node]) & 3) + \
   (length[node] == 0) * (UNCHANGED + ((node) == JOINING_NODE || (recreated_nodes & get_bit(node)) != 0)))
/* Orders logs as EntryId does: by the last term, then by the last index. */
#define get_last_entry(node) ((get_entry(node, length[node]) >> 2) * 8 + length[node])

mtype = {follower, candidate, leader, querying, catching_up, lost};
#define is_recovering(node) (role[node] == querying || role[node] == catching_up)

/* Durable state. */
int log[NODE_COUNT];
byte length[NODE_COUNT];
byte term[NODE_COUNT];
bool has_voted[NODE_COUNT];
/* Their created_placement_version is above the placement version of every membership. */
byte recreated_nodes;
byte lost_nodes;

/* Volatile state. */
mtype role[NODE_COUNT];
byte votes[NODE_COUNT];
byte matched_index[NODE_COUNT * NODE_COUNT];
byte commit_index[NODE_COUNT];
/* The last entry that each node has reported to a recovery leader, plus one; and the node that it has chosen. */
byte seal_answers[NODE_COUNT];
byte adopted_nodes;

/* The answers of the current recovery round, as sets of nodes and as maxima. */
byte answered[NODE_COUNT];
byte answered_as_recovered[NODE_COUNT];
byte answered_as_recreated[NODE_COUNT];
byte highest_term[NODE_COUNT];
byte required_entry[NODE_COUNT];
byte best_membership[NODE_COUNT];
/* Nodes that query again while they catch up. required_entry stays in force until reported_entry replaces it. */
byte reopened_nodes;
byte reported_entry[NODE_COUNT];
#define is_reopened(node) ((reopened_nodes & get_bit(node)) != 0)
#define is_round_open(node) (role[node] == querying || is_reopened(node))

/* History, for the assertions and the bounds. */
int committed_log;
byte committed_length;
byte committed_term;
/* By committed index: the intact disks among those that its commit counted, or that have recovered it since. */
byte holders[8];
byte terms_with_leader;
byte rollback_count;
byte restart_count;
byte lost_count;
byte reopen_count;
/* Allows the election that follows. */
bool has_skipped_terms;
byte rolled_back_nodes;

hidden byte log_index;
hidden byte first_new_index;
hidden byte nodes;
hidden byte membership;

inline clear_leadership(node) {
  votes[node] = 0;
  commit_index[node] = 0;
  for (log_index : 0 .. NODE_COUNT - 1) { matched_index[node * NODE_COUNT + log_index] = 0 }
}

inline clear_answers(node) {
  answered[node] = 0;
  answered_as_recovered[node] = 0;
  answered_as_recreated[node] = 0;
  highest_term[node] = 0;
  best_membership[node] = NO_MEMBERSHIP;
  reopened_nodes = reopened_nodes & ~get_bit(node);
  reported_entry[node] = 0
}

inline observe_term(node, new_term) {
  if
  :: new_term > term[node] ->
    term[node] = new_term;
    has_voted[node] = is_recovering(node);
    role[node] = (is_recovering(node) -> role[node] : follower);
    clear_leadership(node)
  :: else
  fi
}

inline append_entry(node, new_membership) {
  printf("node %d appends term=%d membership=%d\n", node, term[node], new_membership);
  log[node] = log[node] | make_entry(term[node], new_membership) << 4 * length[node];
  length[node]++
}

/* Copies the first entry that `target` lacks, if any. `log_index` is then the length of the common prefix. */
inline copy_entry(source, target) {
  log_index = 0;
  do
  :: log_index < length[source] && get_prefix(log[source], log_index + 1) == get_prefix(log[target], log_index + 1) -> log_index++
  :: else -> break
  od;
  if
  :: log_index < length[source] ->
    log_index++;
    log[target] = get_prefix(log[source], log_index);
    length[target] = log_index
  :: else
  fi
}

#define get_holder_bit(node) \
  ((get_prefix(log[node], log_index) == get_prefix(committed_log, log_index)) << (node))

inline add_holders(first_index, candidates) {
#if MAX_LOST_COUNT > 0
  for (log_index : first_index .. committed_length) {
    holders[log_index] = holders[log_index] |
                         (candidates) & (get_holder_bit(0) | get_holder_bit(1) | get_holder_bit(2) | get_holder_bit(3))
  }
#endif
  skip
}

/* Recovery */

inline start_round(node) {
  role[node] = querying;
  clear_answers(node);
  required_entry[node] = get_last_entry(node);
  best_membership[node] = get_membership(node)
}

inline reopen_round(node) {
  printf("node %d reopens its round\n", node);
  clear_answers(node);
  reopened_nodes = reopened_nodes | get_bit(node)
}

inline finish_recovery_if_complete(node) {
  if
#ifdef WITHOUT_CATCH_UP
  :: role[node] == catching_up ->
#else
  :: role[node] == catching_up && get_last_entry(node) >= required_entry[node] ->
#endif
    printf("node %d has recovered\n", node);
    role[node] = follower;
    required_entry[node] = 0;
    clear_answers(node);
    add_holders(1, rolled_back_nodes & get_bit(node));
    rolled_back_nodes = rolled_back_nodes & ~get_bit(node)
  :: else
  fi
}

/* A voter may have voted for, or acknowledged to, a node that is alone in knowing that. Any member can be that
 * node, because a learner's own log may make it a voter. */
#ifdef WITHOUT_LEARNER_ANSWERS
#define get_required_nodes(membership) get_voters(membership)
#else
#define get_required_nodes(membership) get_members(membership)
#endif
#ifdef WITH_VOTER_SKIPPING_ANSWERS
#define may_skip_answers(node) true
#else
#define may_skip_answers(node) ((get_voters(membership) & get_bit(node)) == 0)
#endif
/* A member that is lost or was created again cannot tell that it was replaced, so the nodes of the directory
 * must answer too. A directory that shows either event also lists node 3. */
#ifdef WITHOUT_CREATED_VERSION
#define get_known_recreated_nodes(node) 0
#else
#define get_known_recreated_nodes(node) (answered_as_recreated[node] | recreated_nodes & get_bit(node))
#endif
#ifdef WITHOUT_ANSWERS_AFTER_LOSS
#define may_be_obsolete(node) ((get_members(membership) & get_known_recreated_nodes(node)) != 0)
#else
#define may_be_obsolete(node) ((get_members(membership) & (lost_nodes | get_known_recreated_nodes(node))) != 0)
#endif

/* Together with lost voters, the node may have committed entries that no disk holds any more. */
#ifdef WITH_UNVERIFIABLE_VOTER
#define is_unverifiable(node) false
#else
#define is_unverifiable(node) \
  ((get_voters(membership) & get_bit(node)) != 0 && \
   has_any_majority(get_bit(node) | lost_nodes & ~answered[node], membership))
#endif
/* Above every value of get_last_entry. */
#define UNREACHABLE_ENTRY 255

inline evaluate_answers(node) {
  /* The node's own log changes during a reopened round, so it is compared last. */
  membership = (is_reopened(node) && get_last_entry(node) >= reported_entry[node] &&
                get_membership(node) != NO_MEMBERSHIP -> get_membership(node) : best_membership[node]);
  nodes = (may_be_obsolete(node) -> ALL_NODES : get_required_nodes(membership));
#ifdef WITH_REOPENED_ROUND_SKIPPING_ANSWERS
  nodes = (is_reopened(node) && answered[node] != 0 -> 0 : nodes);
#endif
  if
  :: membership != NO_MEMBERSHIP &&
     ((nodes & ~(answered[node] | lost_nodes | get_bit(node))) == 0 ||
      (may_skip_answers(node) && !has_any_majority(~answered_as_recovered[node], membership))) ->
    observe_term(node, highest_term[node]);
#ifndef WITHOUT_SKIPPED_TERMS
    /* Only the lost member may have known of a term that this voter has forgotten. */
    if
    :: (get_voters(membership) & get_bit(node)) != 0 && (get_members(membership) & lost_nodes & ~answered[node]) != 0 ->
      observe_term(node, MAX_TERM);
      has_skipped_terms = true
    :: else
    fi;
#endif
#ifdef WITHOUT_CAST_VOTE
    has_voted[node] = false;
#else
    has_voted[node] = true;
#endif
    role[node] = catching_up;
    required_entry[node] = (is_reopened(node) -> reported_entry[node] : required_entry[node]);
    required_entry[node] = (is_unverifiable(node) -> UNREACHABLE_ENTRY : required_entry[node]);
    clear_answers(node);
    finish_recovery_if_complete(node)
  :: else
  fi
}

inline query_peer(node, peer) {
  printf("node %d queries node %d\n", node, peer);
  answered[node] = answered[node] | get_bit(peer);
  answered_as_recovered[node] = answered_as_recovered[node] | (!is_recovering(peer)) << peer;
  answered_as_recreated[node] = answered_as_recreated[node] | recreated_nodes & get_bit(peer);
  highest_term[node] = (term[peer] > highest_term[node] -> term[peer] : highest_term[node]);
  if
  :: !is_reopened(node) && (get_last_entry(peer) > required_entry[node] || best_membership[node] == NO_MEMBERSHIP) ->
    required_entry[node] = get_last_entry(peer);
    best_membership[node] = get_membership(peer)
  :: is_reopened(node) && (get_last_entry(peer) > reported_entry[node] || best_membership[node] == NO_MEMBERSHIP) ->
    reported_entry[node] = get_last_entry(peer);
    best_membership[node] = get_membership(peer)
  :: else
  fi;
  evaluate_answers(node)
}

inline fetch_entry(node, peer) {
  printf("node %d fetches an entry from node %d\n", node, peer);
  observe_term(node, term[peer]);
  copy_entry(peer, node);
  finish_recovery_if_complete(node)
}

inline restart_node(node, kept_length) {
  printf("node %d restarts with term=%d length=%d\n", node, term[node], kept_length);
  length[node] = kept_length;
  log[node] = get_prefix(log[node], length[node]);
  clear_leadership(node);
#ifdef WITHOUT_RESTART_RULE
  role[node] = follower
#else
  start_round(node)
#endif
}

/* Lost nodes */

/* An adopted log may lack an entry once every disk that its commit counted has failed. A leader never may. */
inline forget_lost_entries(node) {
#if MAX_LOST_COUNT > 0
  for (log_index : length[node] + 1 .. committed_length) { holders[log_index] = holders[log_index] & ~get_bit(node) }
#endif
  skip
}

inline erase_node(node) {
  log[node] = 0;
  length[node] = 0;
  term[node] = 0;
  has_voted[node] = false;
  required_entry[node] = 0;
  clear_leadership(node);
  clear_answers(node)
}

#define get_electors(node) get_voters(get_membership(node))
#define has_won(node) is_quorum(votes[node], get_membership(node))
/* Without a majority no two quorums intersect, so every remaining node must have reported, and none more. */
#if defined(WITHOUT_ALL_ANSWERS)
#define yields_to(peer, node) (seal_answers[peer] <= seal_answers[node])
#elif defined(WITH_ANY_ADOPTED_LOG)
#define yields_to(peer, node) (role[peer] == lost || seal_answers[peer] != 0)
#else
#define yields_to(peer, node) \
  (role[peer] == lost || (seal_answers[peer] != 0 && seal_answers[peer] <= seal_answers[node]))
#endif

/* Election and replication */

inline start_campaign(node, new_term) {
  clear_leadership(node);
  term[node] = new_term;
  has_voted[node] = true;
  role[node] = candidate;
  votes[node] = get_bit(node)
}

inline request_vote(node, peer) {
  printf("node %d requests the vote of node %d for term=%d\n", node, peer, term[node]);
  observe_term(peer, term[node]);
  /* A demoted voter cannot campaign, so it requires only what was committed before its demotion. */
  log_index = length[peer];
  do
  :: peer == LEAVING_NODE && get_membership(peer) == REMOVING_LEARNER &&
     (get_entry(peer, log_index) & 3) == REMOVING_LEARNER -> log_index--
  :: else -> break
  od;
#ifdef WITH_DEMOTED_VOTER_IGNORING_LOGS
  log_index = (log_index < length[peer] -> 0 : log_index);
#endif
  if
  :: !has_voted[peer] && get_last_entry(node) >= (get_entry(peer, log_index) >> 2) * 8 + log_index ->
    has_voted[peer] = true;
    votes[node] = votes[node] | get_bit(peer)
  :: else
  fi
}

inline become_leader(node) {
  printf("node %d leads term=%d\n", node, term[node]);
  /* Election safety. */
  assert((terms_with_leader & get_bit(term[node])) == 0);
  /* Leader completeness. */
  assert(term[node] < committed_term || get_prefix(log[node], committed_length) == committed_log);
  terms_with_leader = terms_with_leader | get_bit(term[node]);
  role[node] = leader;
  votes[node] = 0;
  append_entry(node, get_membership(node) % UNCHANGED)
}

#define has_matched(node, peer) ((matched_index[node * NODE_COUNT + peer] >= log_index) << peer)
#define get_matched_nodes(node) \
  (get_bit(node) | has_matched(node, 0) | has_matched(node, 1) | has_matched(node, 2) | has_matched(node, 3))

inline advance_commit_index(node) {
  for (log_index : commit_index[node] + 1 .. length[node]) {
    nodes = get_matched_nodes(node);
    if
    :: get_entry(node, log_index) >> 2 == term[node] && is_quorum(nodes, get_membership(node)) ->
      commit_index[node] = log_index
    :: else
    fi
  }
  log_index = commit_index[node];
  /* No two different entries are ever committed at one index. */
  assert(get_prefix(log[node], log_index) == get_prefix(committed_log, log_index) ||
         (log_index > committed_length && get_prefix(log[node], committed_length) == committed_log));
  if
  :: log_index > committed_length ->
    printf("node %d commits index=%d\n", node, log_index);
    committed_log = get_prefix(log[node], log_index);
    nodes = get_matched_nodes(node);
    first_new_index = committed_length + 1;
    committed_length = log_index;
    committed_term = term[node];
    add_holders(first_new_index, nodes)
  :: else
  fi
}

inline replicate_entry(node, peer) {
  printf("node %d replicates to node %d\n", node, peer);
  observe_term(peer, term[node]);
  role[peer] = (role[peer] == candidate -> follower : role[peer]);
  votes[peer] = 0;
  copy_entry(node, peer);
  matched_index[node * NODE_COUNT + peer] = log_index;
  finish_recovery_if_complete(peer);
  advance_commit_index(node)
}

#define PEER_ACTIONS(peer) \
  :: d_step { is_round_open(self) && ((answered[self] | lost_nodes) & get_bit(peer)) == 0 -> \
              query_peer(self, peer) } \
  :: d_step { role[self] == catching_up && get_last_entry(peer) > get_last_entry(self) -> \
              fetch_entry(self, peer) } \
  :: d_step { role[self] == candidate && (get_electors(self) & ~lost_nodes & get_bit(peer)) != 0 && \
              !is_recovering(peer) && term[peer] <= term[self] -> request_vote(self, peer) } \
  :: d_step { role[self] == leader && role[peer] != querying && term[peer] <= term[self] && \
              (get_members(get_membership(self)) & ~lost_nodes & get_bit(peer)) != 0 -> \
              replicate_entry(self, peer) }

/* The disk returns to a prefix of its log, and forgets every later term and its vote. */
#define ROLLBACK_ACTION(kept_length) \
  :: d_step { rollback_count < MAX_ROLLBACK_COUNT && (rolled_back_nodes & ~get_bit(self)) == 0 && \
              role[self] != lost && kept_length <= length[self] && (!ROLLS_BACK_LAST || recreated_nodes != 0) -> \
              rollback_count++; \
              rolled_back_nodes = get_bit(self); \
              term[self] = get_entry(self, kept_length) >> 2; \
              has_voted[self] = false; \
              restart_node(self, kept_length); \
              forget_lost_entries(self) }

proctype run_replica(byte self) {
end:
  do
  PEER_ACTIONS((self + 1) % NODE_COUNT)
  PEER_ACTIONS((self + 2) % NODE_COUNT)
  PEER_ACTIONS((self + 3) % NODE_COUNT)
  :: d_step {
    !is_recovering(self) && (get_voters(get_membership(self)) & ~lost_nodes & get_bit(self)) != 0 &&
    term[self] < MAX_TERM + (has_skipped_terms && MAX_LOST_COUNT < 2) ->
    start_campaign(self, term[self] + 1)
  }
  :: d_step { role[self] == candidate && has_won(self) -> become_leader(self) }
#if MAX_REOPEN_COUNT > 0
  :: d_step {
    reopen_count < MAX_REOPEN_COUNT && role[self] == catching_up && !is_reopened(self) ->
    reopen_count++;
    reopen_round(self)
  }
  :: d_step { is_reopened(self) -> evaluate_answers(self) }
#endif
#if MAX_LOST_COUNT > 0
  :: d_step {
    lost_count < MAX_LOST_COUNT && role[self] != lost ->
    printf("node %d is lost\n", self);
    lost_count++;
    lost_nodes = lost_nodes | get_bit(self);
    role[self] = lost;
    erase_node(self);
#ifndef WITH_ANSWERS_FROM_BEFORE_LOSS
    /* Since they answered, its peers may have received entries that it has committed. */
    for (log_index : 0 .. NODE_COUNT - 1) {
      if
      :: role[log_index] == querying && (answered[log_index] & get_bit(self)) == 0 -> start_round(log_index)
      :: is_reopened(log_index) && (answered[log_index] & get_bit(self)) == 0 -> reopen_round(log_index)
      :: else
      fi
    }
#endif
    forget_lost_entries(self)
  }
  :: d_step { role[self] == querying && lost_nodes != 0 -> evaluate_answers(self) }
  :: d_step {
    /* A report may be out of date when it counts, and a node that is still recovering reports too. */
    lost_count >= 2 && adopted_nodes == 0 && role[self] != lost && role[self] != leader ->
    seal_answers[self] = get_last_entry(self) + 1
  }
  :: d_step {
    adopted_nodes == 0 && seal_answers[self] != 0 &&
    yields_to(0, self) && yields_to(1, self) && yields_to(2, self) && yields_to(3, self) ->
    printf("node %d has the adopted log\n", self);
    adopted_nodes = get_bit(self);
    for (log_index : 0 .. NODE_COUNT - 1) { seal_answers[log_index] = 0 }
    /* It holds every committed entry that any disk holds. */
    log_index = committed_length;
    do
    :: log_index > 0 && holders[log_index] == 0 -> log_index--
    :: else -> break
    od;
    assert(get_prefix(log[self], log_index) == get_prefix(committed_log, log_index))
  }
#endif
#if MAY_RECREATE
  :: d_step {
    self == LEAVING_NODE && role[self] != lost && recreated_nodes == 0 &&
    (committed_log << 4 >> 4 * committed_length & 3) == CHANGED ->
    recreated_nodes = get_bit(self);
    erase_node(self);
    restart_node(self, 0)
  }
#endif
  :: d_step {
    /* The next step of the change. A leader never starts its own removal. */
    role[self] == leader && commit_index[self] == length[self] && get_membership(self) != CHANGED &&
    (self != LEAVING_NODE || get_membership(self) != ADDING_LEARNER) ->
#ifdef WITHOUT_REMOVING_LEARNER
    append_entry(self, get_membership(self) + 1 + (get_membership(self) == JOINT));
#else
    append_entry(self, get_membership(self) + 1);
#endif
    advance_commit_index(self)
  }
  :: d_step {
    restart_count < MAX_RESTART_COUNT && role[self] != lost ->
    restart_count++;
    restart_node(self, length[self])
  }
  :: d_step {
    /* A leader sends entries before it has synced them. */
    restart_count < MAX_RESTART_COUNT && role[self] == leader && commit_index[self] < length[self] ->
    restart_count++;
    restart_node(self, length[self] - 1)
  }
  ROLLBACK_ACTION(0)
  ROLLBACK_ACTION(1)
  ROLLBACK_ACTION(2)
  ROLLBACK_ACTION(3)
  ROLLBACK_ACTION(4)
  ROLLBACK_ACTION(5)
  ROLLBACK_ACTION(6)
  od
}

/* Node 0 leads term 1 and has committed the addition of the learner, which has just been created. With
 * the entry on the leaving node, voter 1 has not heard of the learner. */
#ifndef FIRST_FOLLOWER
#define FIRST_FOLLOWER 1
#endif
init {
  atomic {
    d_step {
      for (log_index : 0 .. JOINING_NODE - 1) {
        role[log_index] = follower;
        term[log_index] = 1;
        has_voted[log_index] = true
      }
      append_entry(0, ADDING_LEARNER);
      append_entry(FIRST_FOLLOWER, ADDING_LEARNER);
      role[0] = leader;
      terms_with_leader = get_bit(1);
      matched_index[FIRST_FOLLOWER] = 1;
      advance_commit_index(0);
      restart_node(JOINING_NODE, 0)
    }
    run run_replica(0);
    run run_replica(1);
    run run_replica(2);
    run run_replica(3)
  }
}
