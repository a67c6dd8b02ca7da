/* One lease that outlives its leaders: Track on their side, and WorkHistory on the processor's. See README.md.
 *
 * Each term has a log of its own, which starts as any prefix of an earlier one that holds the committed records.
 * Earlier leaders run on. The stage has state and looks ahead, so each result depends on all input that it has consumed. */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
/* At most 3. */
#ifndef MAX_UNIT_COUNT
#define MAX_UNIT_COUNT 2
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 7
#endif

/* A log has three bits per record. Records 1 and 2 are two different units. */
#define RESULT 3 /* With its grant, if the lease has none. */
#define FALLBACK 4
#define CANDIDATE 5
#define TERM_START 6
/* A sequence of units has two bits for each. */
#define get_unit(units, position) ((units) >> 2 * (position) & 3)
#define get_prefix(units, count) ((units) & ((1 << 2 * (count)) - 1))

typedef Leader {
  int log;
  byte length;
  /* The merge state, a function of the log. */
  byte units;
  byte unit_count;
  byte watermark;
  bool is_granted;
  bool is_candidate;
  bool is_inherited_candidate;
  /* The processor has accepted the lease from this leader. */
  bool has_lease;
  byte sent_count
}
Leader leaders[MAX_TERM + 1];
byte last_term = 1;
/* The latest term whose first record is committed, and the length of its log up to that record. */
byte committed_term = 1;
byte committed_length;

/* The processor. */
byte processor_term = 1;
byte consumed_units;
byte consumed_count;
byte next_position;
bool is_abandoned;

hidden byte record_index, copied_record;

#define self leaders[own_term]

inline append_record(record) {
  self.log = self.log | (record) << 3 * self.length;
  self.length++;
  if
  :: record < RESULT -> self.units = self.units | (record) << 2 * self.unit_count; self.unit_count++
  :: record == RESULT -> self.watermark++; self.is_granted = true; self.is_candidate = false
  :: record == FALLBACK -> self.watermark++; self.is_granted = false
  :: record == CANDIDATE -> self.is_candidate = true
  :: record == TERM_START -> self.is_inherited_candidate = self.is_candidate; self.is_candidate = false
  fi
}

#ifdef WITHOUT_TERM_FENCE
#define is_attached (self.has_lease && !is_abandoned)
#else
#define is_attached (self.has_lease && !is_abandoned && processor_term == own_term)
#endif
#ifdef WITH_PARTIAL_CONFIRMATION
#define is_input_confirmed (next_position > self.watermark)
#else
#define is_input_confirmed (next_position == consumed_count)
#endif
#ifdef WITH_REWIND_TO_ANY_CONSUMED_POSITION
#define can_rewind (self.watermark <= consumed_count)
#else
#define can_rewind (self.watermark <= next_position)
#endif
#define can_append (self.length < MAX_LENGTH)

proctype run_leader(byte own_term) {
end:
  do
  :: d_step { can_append && self.unit_count < MAX_UNIT_COUNT -> append_record(1) }
  :: d_step { can_append && self.unit_count < MAX_UNIT_COUNT && own_term > 1 -> append_record(2) }
  :: d_step { can_append && self.has_lease && !self.is_granted && !self.is_candidate -> append_record(CANDIDATE) }
  :: d_step {
    /* A fallback ends the lease of a holder, but not that of a candidate. */
    can_append && self.watermark < self.unit_count ->
    self.has_lease = self.has_lease && !self.is_granted;
    append_record(FALLBACK)
  }
  :: d_step {
    is_attached && self.sent_count < self.unit_count ->
    printf("term %d sends unit=%d\n", own_term, get_unit(self.units, self.sent_count));
    if
    :: self.sent_count != next_position -> is_abandoned = true
    :: next_position == consumed_count ->
      consumed_units = consumed_units | get_unit(self.units, next_position) << 2 * consumed_count;
      consumed_count++
#ifndef WITHOUT_INPUT_COMPARISON
    :: get_unit(self.units, next_position) != get_unit(consumed_units, next_position) -> is_abandoned = true
#endif
    :: else
    fi;
    self.sent_count++;
    next_position = self.sent_count
  }
  :: d_step {
    can_append && is_attached && is_input_confirmed && self.watermark < self.sent_count ->
    /* A decided result depends on no unit that this log lacks. */
    assert(own_term < processor_term || get_prefix(self.units, consumed_count) == consumed_units);
    append_record(RESULT)
  }
  od
}

init {
  byte own_term, source_term, kept_length;
  atomic { leaders[1].has_lease = true; run run_leader(1) }
end:
  do
  :: atomic {
    last_term < MAX_TERM ->
    select (source_term : committed_term .. last_term);
    select (kept_length : committed_length .. leaders[source_term].length);
    last_term++;
    d_step {
      own_term = last_term;
      printf("term %d keeps %d records of term %d\n", own_term, kept_length, source_term);
      for (record_index : 1 .. kept_length) {
        copied_record = leaders[source_term].log >> 3 * (record_index - 1) & 7;
        append_record(copied_record)
      }
      append_record(TERM_START);
      source_term = 0;
      kept_length = 0
    }
    if
    :: self.is_granted || self.is_inherited_candidate ->
#ifndef WITH_CANDIDATE_RESUMED_BEFORE_COMMIT
      committed_term = (self.is_granted -> committed_term : own_term);
      committed_length = (self.is_granted -> committed_length : self.length);
#endif
      is_abandoned = is_abandoned || !can_rewind;
      processor_term = own_term;
      next_position = self.watermark;
      self.sent_count = self.watermark;
      self.has_lease = !is_abandoned
    /* Or ResumeLease is lost. */
    :: true
    fi;
    run run_leader(own_term)
  }
  od
}
