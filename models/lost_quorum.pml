/* A log whose nodes run on after they are declared lost: the sole voter and the last survivor. See README.md.
 *
 * A request and its reply are one step, as in restart_rule.pml. Nodes learn of losses in the order of the
 * directory, each after any delay, and a lost node never learns of its own. */

/* A set of nodes: 3 for a generation on two mergers, or 7. */
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#define MAX_LENGTH (MAX_TERM + 3)
#define NODE_COUNT 3
#define JOINING_NODE 2

#define get_bit(node) (1 << (node))
#define count_nodes(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1))

/* An entry holds its term and the membership from there on. Entry 0 is the base of the log. */
#define make_entry(term, voters, outgoing, learners) ((term) << 9 | (learners) << 6 | (outgoing) << 3 | (voters))
#define get_entry(node, index) log[(node) * (MAX_LENGTH + 1) + (index)]
#define get_voters(node) (get_entry(node, length[node]) & 7)
#define get_outgoing(node) (get_entry(node, length[node]) >> 3 & 7)
#define get_learners(node) (get_entry(node, length[node]) >> 6 & 7)
#define get_last_entry(node) ((get_entry(node, length[node]) >> 9) * 16 + length[node])

#ifdef WITH_SOLE_VOTER_OF_THREE
#define has_sole_voter(voters, node) (count_nodes((voters) & ~known_lost[node]) == 1)
#else
#define has_sole_voter(voters, node) (count_nodes(voters) == 2 && count_nodes((voters) & known_lost[node]) == 1)
#endif
#define get_counted_voters(voters, node) (has_sole_voter(voters, node) -> (voters) & ~known_lost[node] : (voters))
#define is_majority(nodes, voters) ((voters) == 0 || 2 * count_nodes((nodes) & (voters)) > count_nodes(voters))
/* Needs load_voters(). */
#define is_quorum(nodes) (is_majority(nodes, counted_voters) && is_majority(nodes, counted_outgoing))

mtype = {follower, candidate, leader};

short log[NODE_COUNT * (MAX_LENGTH + 1)];
byte length[NODE_COUNT];
byte term[NODE_COUNT];
bool has_voted[NODE_COUNT];
mtype role[NODE_COUNT] = follower;
byte votes[NODE_COUNT];
byte matched_index[NODE_COUNT * NODE_COUNT];
byte commit_index[NODE_COUNT];
byte known_lost[NODE_COUNT];

/* The directory. */
byte first_lost_node;
byte lost_nodes;

/* History, for the assertions. */
short released_log[MAX_LENGTH + 1];
byte terms_with_leader;

hidden byte log_index, nodes, counted_voters, counted_outgoing;

inline load_voters(node) {
  nodes = get_voters(node);
  counted_voters = get_counted_voters(nodes, node);
  nodes = get_outgoing(node);
  counted_outgoing = get_counted_voters(nodes, node)
}

/* Viewers never get two different entries at one index. */
inline release_entries(node, last_index) {
  for (log_index : 1 .. last_index) {
    assert(released_log[log_index] == 0 || released_log[log_index] == get_entry(node, log_index));
    released_log[log_index] = get_entry(node, log_index)
  }
  skip
}

inline observe_term(node, new_term) {
  if
  :: new_term > term[node] ->
    term[node] = new_term;
    has_voted[node] = false;
    role[node] = follower;
    for (log_index : 0 .. NODE_COUNT - 1) { matched_index[node * NODE_COUNT + log_index] = 0 }
    votes[node] = 0
  :: else
  fi
}

inline append_entry(node, voters, outgoing, learners) {
  get_entry(node, length[node] + 1) = make_entry(term[node], voters, outgoing, learners);
  length[node]++;
  printf("node %d appends term=%d voters=%d outgoing=%d\n", node, term[node], get_voters(node), get_outgoing(node))
}

#define has_matched(node, peer) ((matched_index[node * NODE_COUNT + peer] >= log_index) << peer)
#ifdef WITH_COMMIT_ON_ONE_DISK
#define MIN_DISK_COUNT 1
#elif defined(WITH_SECOND_DISK_ONLY_FOR_SOLE_LEADER)
#define MIN_DISK_COUNT (1 + is_quorum(get_bit(self)))
#else
#define MIN_DISK_COUNT 2
#endif

/* A leader sends entries before it has synced them, so its own disk counts only if `has_synced`. */
inline advance_commit_index(node, has_synced) {
  load_voters(node);
  for (log_index : commit_index[node] + 1 .. length[node]) {
    nodes = has_synced << node | has_matched(node, 0) | has_matched(node, 1) | has_matched(node, 2);
    if
    :: get_entry(node, log_index) >> 9 == term[node] && is_quorum(nodes) && count_nodes(nodes) >= MIN_DISK_COUNT ->
      /* A committed entry is on two disks. */
      assert(count_nodes(nodes) >= 2);
      assert(get_entry((node + 1) % NODE_COUNT, log_index) == get_entry(node, log_index) ||
             get_entry((node + 2) % NODE_COUNT, log_index) == get_entry(node, log_index));
      commit_index[node] = log_index
    :: else
    fi
  }
  release_entries(node, commit_index[node])
}

inline request_vote(node, peer) {
  observe_term(peer, term[node]);
  if
  :: !has_voted[peer] && get_last_entry(node) >= get_last_entry(peer) ->
    has_voted[peer] = true;
    votes[node] = votes[node] | get_bit(peer)
  :: else
  fi
}

/* Copies the first entry that `peer` lacks, if any, and the commit index. */
inline replicate_entry(node, peer) {
  printf("node %d replicates to node %d\n", node, peer);
  observe_term(peer, term[node]);
  role[peer] = follower;
  votes[peer] = 0;
  log_index = 0;
  do
  :: log_index < length[node] && get_entry(node, log_index + 1) == get_entry(peer, log_index + 1) -> log_index++
  :: else -> break
  od;
  if
  :: log_index < length[node] ->
    log_index++;
    for (nodes : log_index .. MAX_LENGTH) { get_entry(peer, nodes) = 0 }
    get_entry(peer, log_index) = get_entry(node, log_index);
    length[peer] = log_index
  :: else
  fi;
  matched_index[node * NODE_COUNT + peer] = log_index;
  log_index = (commit_index[node] < log_index -> commit_index[node] : log_index);
  commit_index[peer] = (log_index > commit_index[peer] -> log_index : commit_index[peer]);
  advance_commit_index(node, false);
  advance_commit_index(node, true)
}

#define PEER_ACTIONS(peer) \
  :: d_step { role[self] == candidate && term[peer] <= term[self] && \
              ((get_voters(self) | get_outgoing(self)) & get_bit(peer)) != 0 -> request_vote(self, peer) } \
  :: d_step { role[self] == leader && term[peer] <= term[self] && \
              ((get_voters(self) | get_outgoing(self) | get_learners(self)) & get_bit(peer)) != 0 -> \
              replicate_entry(self, peer) }

proctype run_replica(byte self) {
end:
  do
  PEER_ACTIONS((self + 1) % NODE_COUNT)
  PEER_ACTIONS((self + 2) % NODE_COUNT)
  :: d_step {
    term[self] < MAX_TERM && ((get_voters(self) | get_outgoing(self)) & get_bit(self)) != 0 ->
    observe_term(self, term[self] + 1);
    has_voted[self] = true;
    role[self] = candidate;
    votes[self] = get_bit(self)
  }
  :: d_step {
    role[self] == candidate ->
    load_voters(self);
    if
    :: is_quorum(votes[self]) ->
      assert((terms_with_leader & get_bit(term[self])) == 0);
      terms_with_leader = terms_with_leader | get_bit(term[self]);
      role[self] = leader;
      votes[self] = 0;
      append_entry(self, get_voters(self), get_outgoing(self), get_learners(self))
    :: else
    fi
  }
  :: d_step { role[self] == leader -> advance_commit_index(self, true) }
  :: d_step {
    /* The next membership. A sole voter does not wait for the commit of the previous one. */
    role[self] == leader ->
    load_voters(self);
    if
    :: commit_index[self] < length[self] && !is_quorum(get_bit(self))
    :: get_outgoing(self) != 0 -> append_entry(self, get_voters(self), 0, 0)
#ifdef REPLACES_VOTER
    :: get_learners(self) != 0 -> append_entry(self, get_bit(self) | get_learners(self), INITIAL_VOTERS, 0)
#else
    :: get_learners(self) != 0 -> append_entry(self, 7, INITIAL_VOTERS, 0)
#endif
    :: get_voters(self) == 3 -> append_entry(self, 3, 0, get_bit(JOINING_NODE))
    :: else
    fi
  }
  :: d_step {
    count_nodes(lost_nodes) < 2 && (lost_nodes & get_bit(self)) == 0 ->
    printf("node %d is declared lost\n", self);
    lost_nodes = lost_nodes | get_bit(self);
    first_lost_node = (first_lost_node == 0 -> get_bit(self) : first_lost_node)
  }
  :: d_step { known_lost[self] == 0 && first_lost_node != get_bit(self) -> known_lost[self] = first_lost_node }
#ifdef WITH_LOSSES_IN_ANY_ORDER
  :: known_lost[self] = lost_nodes & ~get_bit(self)
#else
  :: d_step { (lost_nodes & get_bit(self)) == 0 -> known_lost[self] = lost_nodes }
#endif
  /* A takeover may treat the commit index of any replica as shared, at any time. */
#ifdef WITH_SURVIVOR_SHARING_ALL
  :: d_step { count_nodes(known_lost[self]) == 2 -> release_entries(self, length[self]) }
#else
  :: d_step { release_entries(self, commit_index[self]) }
#endif
  od
}

init {
  atomic {
    for (log_index : 0 .. NODE_COUNT - 1) { get_entry(log_index, 0) = INITIAL_VOTERS }
    run run_replica(0);
    run run_replica(1);
    run run_replica(2)
  }
}
