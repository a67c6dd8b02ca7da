/* The forced takeover of a log under a higher generation. See README.md.
 *
 * A request and its reply are one step. An entry stands for a unit with its decisions, and a leader sends its
 * whole log at once. The restart rule is one step here; restart_rule.pml checks its parts. */

/* At most 2. */
#ifndef MAX_GENERATION
#define MAX_GENERATION 1
#endif
#ifndef MAX_ELECTION_COUNT
#define MAX_ELECTION_COUNT 1
#endif
/* Restarts with an empty disk. */
#ifndef MAX_WIPE_COUNT
#define MAX_WIPE_COUNT 1
#endif
/* At most 3. */
#ifndef UNIT_COUNT
#define UNIT_COUNT 2
#endif

#define NODE_COUNT 4
#define GENERATION_COUNT (MAX_GENERATION + 1)
#define MAX_LENGTH 6
#define get_bit(index) (1 << (index))
#define has_bit(mask, index) ((((mask) >> (index)) & 1) != 0)
/* Each generation has a majority that is disjoint from one of the previous generation. */
#define get_voters(generation) ((generation) == 0 -> 7 : ((generation) == 1 -> 14 : 11))
#define get_recovery_leader(generation) ((generation) == 1 -> 3 : 0)
#define is_majority(nodes, voters) (((nodes) & (voters) & (((nodes) & (voters)) - 1)) != 0)

/* A generation has two terms: that of its recovery leader, and one of an elected leader. */
#define get_first_term(generation) (2 * (generation))
#define get_generation(term) ((term) / 2)

/* A log is an integer with five bits per entry: the term, and the unit's number. Number 0 starts a term, and in
 * a first term it is the generation record. */
#define make_entry(term, unit) ((term) << 2 | (unit))
#define get_prefix(entries, count) ((entries) & ((1 << 5 * (count)) - 1))
#define get_entry(entries, index) ((index) == 0 -> 0 : (entries) >> 5 * ((index) - 1) & 31)
#define is_generation_record(entry) ((entry) % 8 == 0)
#define get_entry_generation(entry) ((entry) / 8)
#define get_last_term(entries, count) (get_entry(entries, count) >> 2)
/* Orders logs as EntryId does. */
#define get_rank(entries, count) (get_last_term(entries, count) * 8 + (count))
#define get_node_rank(node) get_rank(log[node], length[node])
#define get_log_generation(node) get_generation(get_last_term(log[node], length[node]))

/* Mergers. */
int log[NODE_COUNT];
byte length[NODE_COUNT];
byte term[NODE_COUNT];
byte commit_index[NODE_COUNT];
byte leaders;
/* The generations of which the node has forgotten nothing: those that etcd created with its current boot id, and
 * those with whose voters it has completed the restart rule. */
byte trusted_generations[NODE_COUNT];
#define is_trusted(node, generation) has_bit(trusted_generations[node], generation)

/* etcd. */
byte latest_generation;

/* The ingest. */
byte ingest_generation;
byte acknowledged_count;

/* The recovery leader of each generation. */
byte recovering_generations;
byte answered_nodes[GENERATION_COUNT];
/* By recovering generation and earlier generation: the nodes whose answers count toward a lossless takeover. */
byte counted_nodes[GENERATION_COUNT * GENERATION_COUNT];
int best_log[GENERATION_COUNT];
byte best_length[GENERATION_COUNT];
byte best_commit_index[GENERATION_COUNT];
byte ingest_seals;
/* The content of the generation record: up to this index, a cursor of an earlier generation stays valid. */
byte shared_length[GENERATION_COUNT];
#define get_shared_length(entry) shared_length[get_entry_generation(entry)]

/* History, for the assertions and the bounds. */
int committed_log[GENERATION_COUNT];
byte committed_length[GENERATION_COUNT];
byte terms_with_leader;
bool has_lossy_takeover;
byte election_count;
byte wipe_count;

hidden byte loop_index;
hidden byte count;
hidden byte older;
hidden byte newer;
hidden byte valid_length;
hidden byte is_ancestor;
hidden byte is_lossless;

inline count_units(entries, entry_count) {
  count = 0;
  for (loop_index : 1 .. entry_count) { count = count + ((get_entry(entries, loop_index) & 3) != 0) }
}

inline append_entry(node, unit) {
  log[node] = log[node] | make_entry(term[node], unit) << 5 * length[node];
  length[node]++
}

inline adopt_term(node, new_term) {
  leaders = leaders & ~((new_term > term[node]) << node);
  term[node] = (new_term > term[node] -> new_term : term[node])
}

inline become_leader(node) {
  printf("node %d leads term=%d\n", node, term[node]);
  assert(!has_bit(terms_with_leader, term[node]));
  terms_with_leader = terms_with_leader | get_bit(term[node]);
  leaders = leaders | get_bit(node);
  append_entry(node, 0)
}

/* A viewer with a cursor of generation `older` continues in generation `newer` without a splice, if the cursor is
 * at most valid_length. */
inline check_cursors() {
  valid_length = committed_length[older];
  is_ancestor = older == 0;
  for (loop_index : 1 .. committed_length[newer]) {
    count = get_entry(committed_log[newer], loop_index);
    if
    :: count == make_entry(get_first_term(older), 0) -> is_ancestor = true
    :: is_generation_record(count) && get_entry_generation(count) > older &&
       get_shared_length(count) < valid_length -> valid_length = get_shared_length(count)
    :: else
    fi
  }
#ifndef WITH_CURSOR_OF_ANY_GENERATION
  valid_length = valid_length * is_ancestor;
#endif
  /* No viewer continues from one version of the output into another. */
  assert(get_prefix(committed_log[older], valid_length) == get_prefix(committed_log[newer], valid_length));
  /* Lossless takeovers splice no viewer. */
  assert(has_lossy_takeover || valid_length == committed_length[older])
}

inline replicate_log(node, peer) {
  printf("node %d commits length=%d with node %d\n", node, length[node], peer);
  adopt_term(peer, term[node]);
  log[peer] = log[node];
  length[peer] = length[node];
  commit_index[peer] = commit_index[node];
  commit_index[node] = length[node];
  newer = get_generation(term[node]);
  count = (length[node] < committed_length[newer] -> length[node] : committed_length[newer]);
  /* Within a generation, a committed entry never changes. */
  assert(get_prefix(log[node], count) == get_prefix(committed_log[newer], count));
  if
  :: length[node] > committed_length[newer] ->
    committed_log[newer] = log[node];
    committed_length[newer] = length[node]
  :: else
  fi;
  for (newer : 1 .. MAX_GENERATION) {
    for (older : 0 .. newer - 1) {
      if
      :: committed_length[newer] > 0 -> check_cursors()
      :: else
      fi
    }
  }
  skip
}

inline acknowledge_units(node) {
  count_units(log[node], commit_index[node]);
  if
  :: count > acknowledged_count ->
    printf("node %d acknowledges unit=%d\n", node, count);
    acknowledged_count = count;
    /* A replaced generation acknowledges only units that the later ones hold. */
    for (newer : get_generation(term[node]) + 1 .. MAX_GENERATION) {
      count_units(committed_log[newer], committed_length[newer]);
      assert(committed_length[newer] == 0 || count >= acknowledged_count)
    }
  :: else
  fi;
  skip
}

inline seal_node(generation, peer) {
  printf("generation %d seals node %d\n", generation, peer);
  adopt_term(peer, get_first_term(generation));
  answered_nodes[generation] = answered_nodes[generation] | get_bit(peer);
  for (older : 0 .. generation - 1) {
#ifdef WITH_ANSWERS_OF_RESTARTED_VOTERS
    count = 1;
#else
    count = is_trusted(peer, older);
#endif
    loop_index = generation * GENERATION_COUNT + older;
    counted_nodes[loop_index] = counted_nodes[loop_index] | count << peer
  }
  if
  :: get_node_rank(peer) > get_rank(best_log[generation], best_length[generation]) ->
    best_log[generation] = log[peer];
    best_length[generation] = length[peer];
    best_commit_index[generation] = commit_index[peer]
  :: else
  fi
}

inline end_recovery(generation) {
  recovering_generations = recovering_generations & ~get_bit(generation);
  answered_nodes[generation] = 0;
  best_log[generation] = 0;
  best_length[generation] = 0;
  best_commit_index[generation] = 0;
  for (older : 0 .. MAX_GENERATION) { counted_nodes[generation * GENERATION_COUNT + older] = 0 }
}

/* `cut_length` is where the first missing payload ends the most current log. */
inline adopt_log(node, generation, cut_length) {
  is_lossless = cut_length == best_length[generation];
  newer = get_generation(get_last_term(best_log[generation], best_length[generation]));
#ifdef WITHOUT_UNFINISHED_GENERATIONS
  for (older : newer .. newer) {
#else
  for (older : newer .. generation - 1) {
#endif
    count = counted_nodes[generation * GENERATION_COUNT + older];
    is_lossless = is_lossless && is_majority(count, get_voters(older))
  }
  if
#ifndef WITHOUT_INGEST_SEAL
  :: !is_lossless && !has_bit(ingest_seals, generation)
#endif
  :: else ->
    printf("generation %d adopts length=%d is_lossless=%d\n", generation, cut_length, is_lossless);
    has_lossy_takeover = has_lossy_takeover || !is_lossless;
    shared_length[generation] = cut_length;
#ifndef WITH_SPLICE_ONLY_AFTER_CUT
    shared_length[generation] =
      (is_lossless || cut_length < best_commit_index[generation] -> cut_length : best_commit_index[generation]);
#endif
#ifndef WITH_CUT_FORGETTING_RECORDS
    for (loop_index : cut_length + 1 .. best_length[generation]) {
      count = get_entry(best_log[generation], loop_index);
      if
      :: is_generation_record(count) && get_shared_length(count) < shared_length[generation] ->
        shared_length[generation] = get_shared_length(count)
      :: else
      fi
    }
#endif
    log[node] = get_prefix(best_log[generation], cut_length);
    length[node] = cut_length;
    commit_index[node] = 0;
    end_recovery(generation);
    become_leader(node)
  fi
}

inline wipe_node(node) {
  printf("node %d restarts with an empty disk\n", node);
  log[node] = 0;
  length[node] = 0;
  term[node] = 0;
  commit_index[node] = 0;
  leaders = leaders & ~get_bit(node);
  trusted_generations[node] = 0;
  for (newer : 1 .. MAX_GENERATION) {
    if
    :: get_recovery_leader(newer) == node -> end_recovery(newer)
    :: else
    fi
  }
#ifndef WITHOUT_SEAL_CONFIRMATION
  /* A second round of the seal finds another boot id. */
  for (loop_index : 0 .. GENERATION_COUNT * GENERATION_COUNT - 1) {
    counted_nodes[loop_index] = counted_nodes[loop_index] & ~get_bit(node)
  }
#endif
  wipe_count++
}

inline recover_node(node, generation) {
  printf("node %d recovers with the voters of generation %d\n", node, generation);
  for (loop_index : 0 .. NODE_COUNT - 1) {
    if
    :: has_bit(get_voters(generation), loop_index) ->
      adopt_term(node, term[loop_index]);
      if
      :: get_node_rank(loop_index) > get_node_rank(node) ->
        log[node] = log[loop_index];
        length[node] = length[loop_index];
        commit_index[node] = 0
      :: else
      fi
    :: else
    fi
  }
#ifdef WITH_TRUST_IN_ALL_GENERATIONS
  trusted_generations[node] = get_bit(latest_generation + 1) - 1
#else
  trusted_generations[node] = trusted_generations[node] | get_bit(generation)
#endif
}

#define is_voter(node, generation) (has_bit(get_voters(generation), node) && is_trusted(node, generation))
#define can_answer(peer, generation) (peer == self || !has_bit(get_voters(generation), peer) || is_trusted(peer, generation))
#define get_own_generation() get_log_generation(self)
#ifdef WITH_SEALED_VOTER_CAMPAIGNING
#define may_campaign() true
#else
#define may_campaign() (get_own_generation() == get_generation(term[self]))
#endif
#define is_recovery_leader(generation) \
  (has_bit(recovering_generations, generation) && self == get_recovery_leader(generation) && \
   term[self] <= get_first_term(generation))

#define PEER_ACTIONS(peer) \
  :: d_step { has_bit(leaders, self) && is_voter(peer, get_own_generation()) && term[peer] <= term[self] -> \
              replicate_log(self, peer) } \
  :: d_step { election_count < MAX_ELECTION_COUNT && term[self] % 2 == 0 && term[peer] <= term[self] && \
              may_campaign() && is_voter(self, get_own_generation()) && is_voter(peer, get_own_generation()) && \
              get_node_rank(self) >= get_node_rank(peer) && length[self] < MAX_LENGTH -> \
              election_count++; \
              term[self]++; \
              adopt_term(peer, term[self]); \
              become_leader(self) }

#define SEAL_ACTION(generation, peer) \
  :: d_step { is_recovery_leader(generation) && !has_bit(answered_nodes[generation], peer) && \
              (peer == self || answered_nodes[generation] != 0) && term[peer] <= get_first_term(generation) && \
              get_log_generation(peer) < generation -> seal_node(generation, peer) }

#define ADOPT_ACTION(generation, cut_count) \
  :: d_step { is_recovery_leader(generation) && answered_nodes[generation] != 0 && \
              cut_count <= best_length[generation] && best_length[generation] - cut_count < MAX_LENGTH -> \
              valid_length = best_length[generation] - cut_count; \
              adopt_log(self, generation, valid_length) }

#define RECOVERY_ACTION(generation) \
  :: d_step { generation <= latest_generation && has_bit(get_voters(generation), self) && \
              !is_trusted(self, generation) && can_answer(0, generation) && can_answer(1, generation) && \
              can_answer(2, generation) && can_answer(3, generation) -> recover_node(self, generation) }

#define GENERATION_ACTIONS(generation) \
  SEAL_ACTION(generation, 0) SEAL_ACTION(generation, 1) SEAL_ACTION(generation, 2) SEAL_ACTION(generation, 3) \
  ADOPT_ACTION(generation, 0) ADOPT_ACTION(generation, 1) ADOPT_ACTION(generation, 2) \
  RECOVERY_ACTION(generation) \
  :: d_step { is_recovery_leader(generation) && ingest_generation <= generation -> \
              ingest_generation = generation; \
              ingest_seals = ingest_seals | get_bit(generation) }

proctype run_merger(byte self) {
end:
  do
  PEER_ACTIONS((self + 1) % NODE_COUNT)
  PEER_ACTIONS((self + 2) % NODE_COUNT)
  PEER_ACTIONS((self + 3) % NODE_COUNT)
  RECOVERY_ACTION(0)
  GENERATION_ACTIONS(1)
#if MAX_GENERATION > 1
  GENERATION_ACTIONS(2)
#endif
  :: d_step {
    /* A unit in flight may arrive after the ingest's seal. */
    has_bit(leaders, self) && length[self] < MAX_LENGTH ->
    count_units(log[self], length[self]);
    if
    :: count < UNIT_COUNT -> append_entry(self, count + 1)
    :: else
    fi
  }
  :: d_step { has_bit(leaders, self) && get_own_generation() >= ingest_generation -> acknowledge_units(self) }
  :: d_step { wipe_count < MAX_WIPE_COUNT -> wipe_node(self) }
  od
}

proctype run_coordinator() {
end:
  do
  :: d_step {
    latest_generation < MAX_GENERATION ->
    latest_generation++;
    recovering_generations = recovering_generations | get_bit(latest_generation);
    for (loop_index : 0 .. NODE_COUNT - 1) {
      trusted_generations[loop_index] = trusted_generations[loop_index] | get_bit(latest_generation)
    }
    skip
  }
#ifdef WITH_INGEST_FORGETTING_SEAL
  :: ingest_generation = 0
#endif
  od
}

/* Node 0 leads term 0. The ingest has sent every unit, and replays them to each generation. */
init {
  atomic {
    d_step {
      for (loop_index : 0 .. NODE_COUNT - 1) { trusted_generations[loop_index] = 1 }
      leaders = 1;
      terms_with_leader = 1
    }
    run run_coordinator();
    run run_merger(0);
    run run_merger(1);
    run run_merger(2);
    run run_merger(3)
  }
}
