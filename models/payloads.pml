/* Headers on all voters and payloads on two: when a new leader may discard an entry. See README.md.
 *
 * Node 0 has led term 1 and logged one entry. A later leader either keeps that entry or replaces it with its own
 * first entry. A request and its reply are one step, and what the sender learned stays valid for it. */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
/* Voters that restart with an empty disk, or are replaced, or drop the payload, and then have only the header. */
#ifndef MAX_LOSS_COUNT
#define MAX_LOSS_COUNT 1
#endif

#define get_bit(node) (1 << (node))
#define has_bit(mask, node) ((((mask) >> (node)) & 1) != 0)
#define count_bits(mask) \
  (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4))
#define is_majority(mask) (2 * count_bits(mask) > NODE_COUNT)
#define get_rank(node) (2 * last_term[node] + has_bit(headers, node))

mtype = {follower, fetching, leader};

mtype role[NODE_COUNT];
byte term[NODE_COUNT];
/* Of the log's last entry. */
byte last_term[NODE_COUNT];
byte headers;
byte payloads;
/* Nodes that may once have had the payload, although they lack it now. */
byte forgetful_nodes;

/* By term: what its leader has heard. */
byte denials[MAX_TERM + 1];
byte matched_nodes[MAX_TERM + 1];
byte synced_payloads[MAX_TERM + 1];

byte latest_term;
bool is_entry_committed;
bool is_replacement_committed;
byte loss_count;

hidden byte loop_index;
hidden byte voters;

inline adopt_term(node, new_term) {
  role[node] = (new_term > term[node] -> follower : role[node]);
  term[node] = (new_term > term[node] -> new_term : term[node])
}

inline start_term(node) {
  role[node] = leader;
  last_term[node] = term[node];
  denials[term[node]] = 0;
  matched_nodes[term[node]] = get_bit(node);
  synced_payloads[term[node]] = payloads & get_bit(node)
}

inline elect_leader(node, electors) {
  voters = 0;
  for (loop_index : 0 .. NODE_COUNT - 1) {
    voters = voters | (has_bit(electors, loop_index) && get_rank(loop_index) <= get_rank(node)) << loop_index
  }
  if
  :: voters == electors ->
    latest_term++;
    printf("node %d leads term=%d with electors=%d\n", node, latest_term, electors);
    for (loop_index : 0 .. NODE_COUNT - 1) {
      if
      :: has_bit(electors, loop_index) -> adopt_term(loop_index, latest_term)
      :: else
      fi
    }
    if
    :: has_bit(headers & ~payloads, node) ->
      role[node] = fetching;
      denials[latest_term] = get_bit(node) & ~forgetful_nodes
    :: else -> start_term(node)
    fi
  :: else
  fi
}

inline fetch_payload(node, peer) {
  printf("node %d asks node %d for the payload\n", node, peer);
#ifndef WITH_DENIAL_IN_OLD_TERM
  adopt_term(peer, term[node]);
#endif
  if
  :: has_bit(payloads, peer) ->
    payloads = payloads | get_bit(node);
    start_term(node)
  :: else -> denials[term[node]] = denials[term[node]] | get_bit(peer) & ~forgetful_nodes
  fi
}

inline replicate_log(node, peer, sends_payload) {
  printf("node %d replicates to node %d with sends_payload=%d\n", node, peer, sends_payload);
  adopt_term(peer, term[node]);
  last_term[peer] = last_term[node];
  headers = headers & ~get_bit(peer) | has_bit(headers, node) << peer;
  payloads = (payloads | (sends_payload && has_bit(payloads, node)) << peer) & headers;
  matched_nodes[term[node]] = matched_nodes[term[node]] | get_bit(peer);
  synced_payloads[term[node]] = synced_payloads[term[node]] | payloads & get_bit(peer);
#ifdef WITH_INHERITED_ENTRY_ON_ONE_DISK
  voters = term[node] > 1 || count_bits(synced_payloads[term[node]]) >= 2;
#else
  voters = !has_bit(headers, node) || count_bits(synced_payloads[term[node]]) >= 2;
#endif
  if
  :: is_majority(matched_nodes[term[node]]) && voters ->
    is_entry_committed = is_entry_committed || has_bit(headers, node);
    is_replacement_committed = is_replacement_committed || !has_bit(headers, node);
    assert(!is_entry_committed || !is_replacement_committed);
    /* Only losses take a committed payload below two copies. */
    assert(!is_entry_committed || count_bits(payloads) + loss_count >= 2)
  :: else
  fi
}

#ifdef WITH_DENIAL_OF_MAJORITY
#define is_uncommitted(node) is_majority(denials[term[node]])
#else
#define is_uncommitted(node) (count_bits(denials[term[node]]) >= NODE_COUNT - 1)
#endif

#define PEER_ACTIONS(peer) \
  :: d_step { role[self] == fetching && term[peer] <= term[self] -> fetch_payload(self, peer) } \
  :: d_step { role[self] == leader && term[peer] <= term[self] -> replicate_log(self, peer, false) } \
  :: d_step { role[self] == leader && term[peer] <= term[self] -> replicate_log(self, peer, true) }
#define get_peer(offset) ((self + (offset)) % NODE_COUNT)
#define ELECTION_ACTION(first, second) \
  :: d_step { latest_term < MAX_TERM -> \
              elect_leader(self, (get_bit(self) | get_bit(get_peer(first)) | get_bit(get_peer(second)))) }

proctype run_voter(byte self) {
end:
  do
  PEER_ACTIONS(get_peer(1))
  PEER_ACTIONS(get_peer(2))
#if NODE_COUNT == 5
  PEER_ACTIONS(get_peer(3))
  PEER_ACTIONS(get_peer(4))
  ELECTION_ACTION(1, 2) ELECTION_ACTION(1, 3) ELECTION_ACTION(1, 4)
  ELECTION_ACTION(2, 3) ELECTION_ACTION(2, 4) ELECTION_ACTION(3, 4)
#else
  ELECTION_ACTION(1, 1) ELECTION_ACTION(2, 2)
#endif
  :: d_step {
    role[self] == fetching && is_uncommitted(self) ->
    printf("node %d discards the entry\n", self);
    headers = headers & ~get_bit(self);
    start_term(self)
  }
  :: d_step {
    loss_count < MAX_LOSS_COUNT ->
    printf("node %d loses its payloads\n", self);
    loss_count++;
    role[self] = follower;
#ifndef WITH_DENIAL_AFTER_LOSS
    forgetful_nodes = forgetful_nodes | get_bit(self);
#endif
    payloads = payloads & ~get_bit(self)
  }
  od
}

init {
  atomic {
    d_step {
      for (loop_index : 0 .. NODE_COUNT - 1) {
        role[loop_index] = follower;
        term[loop_index] = 1
      }
      latest_term = 1;
      headers = 1;
      payloads = 1;
      start_term(0)
    }
    run run_voter(0);
    run run_voter(1);
    run run_voter(2);
#if NODE_COUNT == 5
    run run_voter(3);
    run run_voter(4)
#endif
  }
}
