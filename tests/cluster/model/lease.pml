/* A lagging primary's lease (cluster/host/lease.h), beside a standby whose promotion is forced. Time passes in ticks.
 *
 * The primary's relay may be paused, killed or restarted between any two steps, and the candidate may be paused. The link is sound
 * until the promotion, but no news ever comes after it. What must hold is that no lease runs once the standby is promoted.
 * Each time is kept as what is left of a lease that began then. */
#define NO_LEASE 1
#define SHORT_WAIT 2              /* a refused connection counts as silence at once */
#define EXTENDED_UNHEARD 3        /* by a relay that has only started, and has answered nobody */
#define DATED_FROM_THE_WRITE 4    /* and not from before the relay listened */
#define REVIVED 5                 /* a lease that has run out is extended, with no roll call */
#define DATED_FROM_THE_OPENING 6  /* and not from the roll call's last round */
#define ASKED_WITH_A_BREAK 7      /* the candidate's own pause counts towards its wait */
#define CALLER_LEFT_WAITING 8     /* a turn counts though it has not served every caller */

byte lease = LEASE;  /* in the shared memory */
byte began;          /* these are in the relay's memory */
bit has_listened;
byte to_write;
bit is_writing;
byte round;
bit has_passed;

bit is_candidate, is_promoted;
byte wait;
bit replaced_is_shut = 1;

#define less(x) x = (x > 0 -> x - 1 : 0)

inline tick(listens, asks) {
  lease = (lease > 0 && BUG != NO_LEASE -> lease - 1 : lease);
  less(began); less(to_write); less(round); less(wait);
  has_listened = has_listened || listens;
  if
  :: is_candidate && listens && asks -> is_candidate = 0; wait = 0
  :: is_candidate && !asks && BUG != ASKED_WITH_A_BREAK -> wait = WAIT
  :: else
  fi
}

active proctype cluster() {
end:
  do
  :: atomic {
       if
       :: tick(0, 0)
       :: tick(0, 1)
       :: tick(1, 0)
       :: tick(1, 1)
       :: tick(0, 1); has_listened = has_listened || BUG == CALLER_LEFT_WAITING
       :: began = LEASE; has_listened = (BUG == EXTENDED_UNHEARD)
       :: has_listened && began > 0 && (lease > 0 || BUG == REVIVED) -> to_write = began; is_writing = 1
       :: is_writing -> is_writing = 0; lease = (BUG == DATED_FROM_THE_WRITE -> LEASE : (to_write > lease -> to_write : lease))
       :: lease == 0 && !is_candidate && !is_promoted -> round = LEASE; has_passed = 1
       :: has_passed -> has_passed = 0; lease = (BUG == DATED_FROM_THE_OPENING -> LEASE : round)
       :: began = 0; has_listened = 0; is_writing = 0; has_passed = 0
       :: !is_candidate && !is_promoted -> is_candidate = 1; wait = (BUG == SHORT_WAIT -> 1 : WAIT)
       :: is_candidate && wait == 0 -> is_candidate = 0; is_promoted = 1
       fi;
       replaced_is_shut = !is_promoted || lease == 0;
       assert(replaced_is_shut)
     }
  od
}
